package dev.twinlane.cli;

import dev.twinlane.admin.audit.Audit;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.admin.audit.LoggedTicks;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.admin.audit.UnknownOrderException;
import dev.twinlane.desk.AuditRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.Follower;
import dev.twinlane.desk.http.Response;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands over the audit trail. Each asks a running cluster, or reads files. */
final class TrailCommands {
  private static final int TIMEOUT_SECONDS = 30;

  private TrailCommands() {}

  /** Files alone will do, so these commands need no {@code --cluster}. */
  static final class OptionalCluster implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals("--cluster")
          ? ""
          : null;
    }
  }

  private abstract static class TrailCommand extends DeskCommand {
    @Option(
        names = "--log",
        paramLabel = "DIR",
        description =
            "Reads the archive and data directories at or below DIR, and asks no node. Repeatable.")
    List<Path> logs = new ArrayList<>();

    final PrintStream err;

    TrailCommand(PrintStream out, PrintStream err) {
      super(out, TIMEOUT_SECONDS);
      this.err = err;
    }

    /** Throws if the arguments are wrong, before anything is asked or read. */
    abstract void check();

    abstract int run(Audit files) throws IOException;

    @Override
    public Integer call() throws IOException {
      check();
      Path clusterDirectory = findCluster();
      return logs.isEmpty() ? super.call() : run(open(logs, clusterDirectory));
    }

    /** Returns null if only files are named. */
    @Nullable Path findCluster() {
      if (cluster.directory.toString().isEmpty()) {
        if (!logs.isEmpty()) {
          return null;
        }
        String need = "give --cluster DIR to ask a cluster, or --log DIR to read files";
        cluster.directory =
            ClusterOption.fromEnvironment().orElseThrow(() -> new BadInputException(need));
      }
      return cluster.directory;
    }

    List<Path> logsOnThisMachine() {
      ClusterConfig config = ClusterFiles.read(cluster.directory);
      return IntStream.range(0, config.topology().lanes())
          .mapToObj(config::logDirectories)
          .flatMap(List::stream)
          .toList();
    }

    static Audit open(List<Path> roots, @Nullable Path clusterDirectory) throws IOException {
      LogDirectories directories = new LogDirectories(roots);
      return Audit.of(directories, directories.symbols(clusterDirectory));
    }
  }

  @Command(
      name = "explain",
      defaultValueProvider = OptionalCluster.class,
      description = {
        "Tells an order's cause, code, parameters, emitter, outcome and fills.",
        "Exit 0: it has an outcome. 1: that is still unknown. 2: there is no such order."
      })
  static final class Explain extends TrailCommand {
    @Parameters(paramLabel = "ORDER_ID", description = "Of a new order, a cancel or a replace.")
    String id = "";

    Explain(PrintStream out, PrintStream err) {
      super(out, err);
    }

    @Override
    protected void check() {
      id = OrderIds.parse(id).text();
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      try {
        return show(api, "/api/explain/" + id);
      } catch (IOException stopped) {
        List<Path> here = logsOnThisMachine();
        if (here.isEmpty()) {
          throw stopped;
        }
        err.println("twinlane: reading this machine's files, as " + Failures.reason(stopped));
        Audit files;
        try {
          files = open(here, cluster.directory);
        } catch (BadInputException noRecord) {
          throw stopped;
        }
        try {
          int exitCode = run(files);
          return isIncomplete(stopped) ? 1 : exitCode;
        } catch (BadInputException unknown) {
          if (isIncomplete(stopped)) {
            throw stopped;
          }
          throw unknown;
        }
      }
    }

    /** If the running nodes lack part of the record, this machine's files may lack it too. */
    private static boolean isIncomplete(IOException failure) {
      return Failures.reason(failure).contains("INCOMPLETE");
    }

    @Override
    protected int run(Audit files) throws IOException {
      try {
        return print(AuditRoutes.reply(files.explain(OrderIds.parse(id))));
      } catch (UnknownOrderException unknown) {
        if (unknown.isBeyondRecord()) {
          throw new IOException(
              "INCOMPLETE: " + unknown.getMessage() + "; other or newer files may have it",
              unknown);
        }
        throw new BadInputException(String.valueOf(unknown.getMessage()));
      }
    }
  }

  @Command(
      name = "export",
      sortOptions = false,
      defaultValueProvider = OptionalCluster.class,
      description =
          "Writes, as CSV, every intent that has an outcome, every fill, or a strategy's ticks.")
  static final class Export extends TrailCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "WHAT",
        description =
            "orders, fills, adjustments, denials, ticks, or the venue's own updates (default: ${DEFAULT-VALUE}).")
    String what = "orders";

    @Option(
        names = "--strategy",
        paramLabel = "NAMES",
        description = "Only these, with commas between.")
    String strategies = "";

    @Option(
        names = "--outcome",
        paramLabel = "WORD",
        description = "Only accepted, rejected or cancelled-unsent.")
    String outcome = "";

    @Option(
        names = "--day",
        paramLabel = "DAY",
        description = "Only this date in UTC, or this trading day by its number.")
    String day = "";

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description = "Only from this time on, such as 2031-03-14T09:30-04:00.")
    String from = "";

    @Option(names = "--to", paramLabel = "TIME", description = "Only before this time.")
    String to = "";

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "Only outcomes and fills from this time on, such as the last export's end.")
    String since = "";

    @Option(
        names = "--partial",
        description = "Writes all there is, even if the record has gaps or a lane is behind.")
    boolean partial;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Writes this file, whole or not at all (default: standard output).")
    @Nullable Path file;

    @Option(
        names = "--follow",
        description = "Goes on until it is stopped, with each row's cursor in a last column.")
    boolean follow;

    @Option(
        names = "--after",
        paramLabel = "CURSOR",
        description = "Follows from behind this cursor, or from now (default: the start).")
    @Nullable String after;

    Export(PrintStream out, PrintStream err) {
      super(out, err);
    }

    @Override
    public Integer call() throws IOException {
      if (!what.equals(LoggedTicks.LABEL)) {
        return super.call();
      }
      check();
      Path clusterDirectory = findCluster();
      List<Path> roots = logs.isEmpty() ? logsOnThisMachine() : logs;
      if (roots.isEmpty()) {
        throw new BadInputException(
            "ticks are read from files; run this on a log node's machine, or give --log DIR");
      }
      LogDirectories files = new LogDirectories(roots);
      LoggedTicks ticks = new LoggedTicks(files, files.symbols(clusterDirectory), filter());
      save(stream -> ticks.writeCsv(stream, partial));
      ticks.gaps().forEach(this::warn);
      err.println("twinlane: " + ticks.extent());
      return 0;
    }

    @Override
    protected void check() {
      int named = filter().strategies().size();
      if (what.equals(LoggedTicks.LABEL) && (named != 1 || follow || !outcome.isEmpty())) {
        throw new BadInputException(
            "ticks need --strategy with one name, and take neither --follow nor --outcome");
      }
      if (json) {
        throw new BadInputException("an export is CSV, so it takes no --json");
      } else if (file != null && Files.exists(file) && !Files.isRegularFile(file)) {
        throw new BadInputException("--out: " + file + " is not a plain file");
      } else if (after != null && (!follow || after.isBlank())) {
        throw new BadInputException("--after takes a cursor or the word now, and needs --follow");
      } else if (follow
          && (partial || file != null || !logs.isEmpty() || !(day + from + to).isEmpty())) {
        throw new BadInputException(
            "--follow goes with none of --day, --from, --to, --partial, --out and --log");
      }
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      if (follow) {
        new Follower(
                filter().table(),
                after == null ? "" : after,
                new CheckedOutput(out),
                note -> err.println("twinlane: " + note))
            .follow(
                api,
                extend("/api/stream?", "what", what, "strategy", strategies, "outcome", outcome),
                since);
        return 0;
      }
      Object[] query = {
        "strategy",
        strategies,
        "outcome",
        outcome,
        "day",
        day,
        "from",
        from,
        "to",
        to,
        "since",
        since,
        "partial",
        partial
      };
      Response answer =
          api.best().ask(extend("/api/export/" + what + "?", query), null, patience());
      try {
        return write(answer);
      } catch (IOException e) {
        throw new IOException("the export broke off: " + Failures.reason(e), e);
      }
    }

    @Override
    protected int run(Audit files) throws IOException {
      Selection selection = files.select(filter(), partial);
      List<String> known = selection.gaps();
      int exitCode = write(AuditRoutes.csv(selection));
      // Files may be behind their cluster, or hold only some of its lanes.
      err.println("twinlane: these files hold " + selection.extent());
      selection.gaps().stream().filter(gap -> !known.contains(gap)).forEach(this::warn);
      return exitCode;
    }

    private int write(Response csv) throws IOException {
      if (file != null && !csv.good() && !partial) {
        csv.gaps().forEach(this::warn);
        throw new IOException(file + " is not written; --partial takes what there is");
      }
      save(csv.body());
      csv.gaps().forEach(this::warn);
      if (!csv.until().isEmpty() && !partial) {
        err.println("twinlane: the export covers the time before " + csv.until());
      }
      return csv.good() ? 0 : 1;
    }

    private void warn(String gap) {
      err.println("twinlane: INCOMPLETE: " + gap);
    }

    private Filter filter() {
      String table = what.equals(LoggedTicks.LABEL) ? "orders" : what;
      return Filter.ofExport(table, strategies, outcome, day, from, to).since(since);
    }

    private void save(Response.Body csv) throws IOException {
      if (file == null) {
        csv.writeTo(new CheckedOutput(out));
        return;
      }
      Path draft = Path.of(file + "." + ProcessHandle.current().pid() + ".part");
      try {
        try (OutputStream stream = Files.newOutputStream(draft)) {
          csv.writeTo(stream);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
  }
}
