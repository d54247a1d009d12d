package dev.twinlane.evidence;

import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The CSV files that explain a run. They may be absent, which makes no check more lenient. */
public enum MeterTable {
  BUSY("busy.csv", "from_ns,to_ns,process,thread,busy_ns"),
  DISTURBANCES("disturbances.csv", "from_ns,to_ns,kind,process"),
  FEED("feed.csv", "from_ns,to_ns,handler,messages,late_messages,worst_late_ns"),
  VENUES("venues.csv", "venue,messages,late_messages,worst_late_ns,ticks_left_out"),
  LISTINGS("listings.csv", "symbol,venue");

  public final String file;
  final String header;

  MeterTable(String file, String header) {
    this.file = file;
    this.header = header;
  }

  public TableWriter writerIn(Path directory) throws IOException {
    return new TableWriter(directory.resolve(file), columns());
  }

  void read(Path directory, Consumer<Row> consumer) throws IOException {
    Row.read(directory, file, found -> columns(), consumer);
  }

  private List<String> columns() {
    return List.of(header.split(","));
  }
}
