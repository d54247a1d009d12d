package dev.twinlane.evidence;

import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The CSV files of the evidence, with their columns. */
public enum Table {
  EXCHANGE(
      "exchange.csv",
      "time_ns,event,strategy,epoch,site,order_id,position,ordinal,kind,symbol,side,quantity,price,"
          + "cause,cause_time_ns,result"),
  INTENTS(
      "intents.csv",
      "strategy,order_id,position,ordinal,kind,symbol,side,quantity,price,cause,cause_time_ns,"
          + "max_age_ns,outcome"),
  ROOTS("roots.csv", "order_id,root_order_id"),
  BOOK("book.csv", "time_ns,strategy,order_id,symbol,bought,leaves"),
  LOGINS("logins.csv", "time_ns,event,login,site"),
  HASHES("hashes.csv", "strategy,site,position,hash"),
  POSITIONS("positions.csv", "strategy,symbol,source,position"),
  FAULTS("faults.csv", "time_ns,phase,do,target,peer"),
  HEALTH("health.csv", "time_ns,finding,subject,waited_ns"),
  LANES("lanes.csv", "lane,end_position,ticks,deliveries,log_bytes,problem"),
  RATIONS("rations.csv", "strategy,ticks_held,ticks_skipped"),
  STRATEGIES(
      "strategies.csv", "strategy,lane,worker,state_bytes,final_position,fault,contradiction"),
  GRANTS("grants.csv", "strategy,epoch,site,worker"),
  GRANT_REASONS("grant-reasons.csv", "strategy,epoch,reason"),
  DAYS("days.csv", "lane,day,event,position,time_ns"),
  HALTS("halts.csv", "lane,strategy,position,time_ns"),
  REPLAY_HASHES("replay-hashes.csv", "strategy,position,hash"),
  REPLICAS("replicas.csv", "strategy,site,position,hash,problem");

  public final String file;
  final String header;

  Table(String file, String header) {
    this.file = file;
    this.header = header;
  }

  List<String> columns() {
    return List.of(header.split(","));
  }

  public TableWriter writerIn(Path directory) throws IOException {
    return new TableWriter(directory.resolve(file), columns());
  }
}
