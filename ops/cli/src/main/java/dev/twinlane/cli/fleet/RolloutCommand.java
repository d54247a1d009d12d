package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Edit;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.cli.DeskAction;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.http.Route;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A command that asks a desk for a plan, sends the files that it needs, and then has it done. */
abstract class RolloutCommand extends DeskAction {
  /** A desk gives up by itself, but allows each worker time for its data and state. */
  private static final Duration LONGEST = Duration.ofHours(6);

  private final String action;

  RolloutCommand(PrintStream out, String action) {
    super(out, 30);
    this.action = action;
  }

  final FleetRoutes.Change change(
      Fleet.@Nullable Target target, @Nullable Edit edit, boolean dryRun, Uploads uploads) {
    return new FleetRoutes.Change(target, edit, dryRun, uploads.dataBytes(), timeoutSeconds);
  }

  final Plan plan(ApiClient desk, FleetRoutes.Change change) throws IOException {
    return desk.read(
        desk.ask(Route.UPLOADS + "plan?action=" + action, change, patience().plus(timeout())),
        Plan.class);
  }

  final int carryOut(ApiClient desk, FleetRoutes.Change change) throws IOException {
    return act(desk, "/api/" + action, change, LONGEST);
  }
}
