package dev.twinlane.desk;

import dev.twinlane.admin.audit.Explanation;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.admin.audit.UnknownOrderException;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.util.List;

/** Past orders. */
public record AuditRoutes(Desk desk) {
  List<Route> routes() {
    return List.of(
        Route.report("/api/explain/{id}", this::explain),
        Route.get(
                "/api/export/{what}",
                this::export,
                "strategy",
                "outcome",
                "day",
                "from",
                "to",
                "since",
                "partial")
            .asExport());
  }

  /** An outcome that is still unknown counts as bad news. */
  public static Reply reply(Explanation story) {
    return new Reply(
        story, () -> ExplanationText.lines(story), !story.outcome().equals(Explanation.UNKNOWN));
  }

  /** A gap that the user asked to pass over is no bad news, but a doubt is. */
  public static Response csv(Selection rows) {
    return new Response(
        200,
        "text/csv; charset=utf-8",
        Response.UNKNOWN,
        rows::writeCsv,
        rows.doubts().isEmpty(),
        rows.shortcomings(),
        rows.until().orElse(""));
  }

  private Reply explain(Request request) throws IOException {
    try {
      OrderIds.Parts order = OrderIds.parse(request.text("id"));
      return reply(desk.audit().explain(order));
    } catch (UnknownOrderException unknown) {
      throw new Refusal(404, String.valueOf(unknown.getMessage()));
    }
  }

  private Response export(Request request) throws IOException {
    Filter filter =
        Filter.ofExport(
                request.text("what"),
                request.text("strategy"),
                request.text("outcome"),
                request.text("day"),
                request.text("from"),
                request.text("to"))
            .since(request.text("since"));
    boolean partial = request.flag("partial");
    return csv(desk.audit().select(filter, partial));
  }
}
