package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives a day order each combination of ExecType, OrdStatus and quantities. An order of 100 has 30
 * filled, unless the report answers the order itself. A replace asks for 50 to rest.
 */
class EveryReportTest {
  /**
   * All that may end an order: the request that it answers, ExecType, OrdStatus, and what is left.
   * A dash is no request or no status. Left is n for a LeavesQty of 0, s for some, and w for a fill
   * of the whole rest.
   */
  private static final List<String> MAY_END =
      List.of(
          ". . 3 .", // It is done for the day.
          ". [^5GH] [4C] .", // It is cancelled or expired.
          "D 5 [4C] .",
          ". [4C] B .",
          ". [4C3] [^8] n",
          ". 3 - s",
          ". [379BIL] B n", // It is calculated.
          ". [05DFI] 2 n", // It is filled.
          ". F . w",
          ". F - n",
          "D [03456ACE] 8 .", // It is rejected.
          "D 8 [-8] .",
          "D 8 [^2B] n",
          "- 8 8 .",
          "- 8 - n");

  private static final List<String> MUST_END =
      List.of(
          ". [4C] [4C] .",
          ". [4C] [-016E] n",
          ". 3 3 .",
          "[-D] F [4C] .",
          ". F 2 [nw]",
          ". F [-016E] w",
          "- I [34C] .",
          "- [DI] 2 n",
          "[-D] 8 8 n");

  private record Case(char request, char type, char status, char left) {
    boolean isIn(List<String> table) {
      return table.stream().anyMatch(toString()::matches);
    }

    @Override
    public String toString() {
      return request + " " + type + " " + status + " " + left;
    }
  }

  static Stream<Arguments> versionsAndRequests() {
    return Stream.of(FixVersion.values())
        .flatMap(version -> "-DFG".chars().mapToObj(type -> Arguments.of(version, (char) type)));
  }

  @ParameterizedTest
  @MethodSource("versionsAndRequests")
  void onlyTheListedOnesEndIt(FixVersion version, char request) {
    Rig rig = Rig.scripted(Rig.speaking(version), "A");
    List<Case> cases = cases(request);
    List<String> orders = send(rig, cases.size(), i -> rig.save(Order.Kind.NEW, "", 100));
    if (request != 'D') {
      report(rig, orders, i -> "17=E" + i + "|150=F|39=1|32=30|31=99|14=30|151=70|");
    }
    Order.Kind change = request == 'F' ? Order.Kind.CANCEL : Order.Kind.REPLACE;
    List<String> ids =
        request == 'F' || request == 'G'
            ? send(rig, cases.size(), i -> rig.save(change, orders.get(i), 50))
            : orders;
    report(rig, ids, i -> fields(version, cases.get(i), i));

    assertThat(rig.login("A").stage()).as(rig.login("A").problem()).isEqualTo(LoginStage.OPEN);
    Set<Long> endedIds =
        rig.lane.reports.stream()
            .filter(report -> report.leavesQuantity == 0)
            .map(report -> report.order.rootId)
            .collect(Collectors.toSet());
    List<Case> ended =
        IntStream.range(0, cases.size())
            .filter(i -> endedIds.contains(OrderIds.parse(orders.get(i)).id()))
            .mapToObj(cases::get)
            .toList();
    assertThat(ended.stream().filter(one -> !one.isIn(MAY_END))).as("ended unproven").isEmpty();
    assertThat(cases.stream().filter(one -> one.isIn(MUST_END) && !ended.contains(one)))
        .as("left open")
        .isEmpty();
    assertThat(rig.status(Site.NORTH).restingOrders()).isEqualTo(cases.size() - ended.size());
  }

  private static List<Case> cases(char request) {
    List<Case> cases = new ArrayList<>();
    for (char type : (request == 'D' ? "03456789ABCDEFIL" : "03456789ABCDEFGHIL").toCharArray()) {
      for (char status : "-0123456789ABCDE".toCharArray()) {
        for (char left : (type == 'F' ? "nsw" : "ns").toCharArray()) {
          cases.add(new Case(request, type, status, left));
        }
      }
    }
    return cases;
  }

  private static String fields(FixVersion version, Case one, int number) {
    int filled = one.request == 'D' ? 0 : 30;
    int last = one.left == 'w' ? 100 - filled : 10;
    String quantities =
        switch (one.type) {
          case 'F' -> "32=%d|31=99|14=%d|".formatted(last, filled + last);
          case 'G' -> "19=E" + number + "|32=30|31=98|14=30|";
          case 'H' -> "19=E" + number + "|14=0|";
          default -> "14=" + filled + "|";
        };
    String type =
        version != FixVersion.FIX_4_2
            ? "150=" + one.type
            : switch (one.type) {
              case 'F' -> "20=0|150=1";
              case 'H' -> "20=1|150=1";
              case 'G' -> "20=2|150=1";
              case 'I' -> "20=3|150=0";
              default -> "20=0|150=" + one.type;
            };
    return "17=R%d|%s|%s%s151=%d|"
        .formatted(
            number,
            type,
            one.status == '-' ? "" : "39=" + one.status + "|",
            quantities,
            one.left == 's' ? 40 : 0);
  }

  /** Returns the requests' IDs once the venue has them all. */
  private static List<String> send(Rig rig, int count, IntFunction<String> save) {
    int before = rig.market().consumed.size();
    List<String> ids = IntStream.range(0, count).mapToObj(save).toList();
    rig.await(() -> rig.market().consumed.size() == before + count);
    return ids;
  }

  private static void report(Rig rig, List<String> ids, IntFunction<String> fields) {
    for (int i = 0; i < ids.size(); i++) {
      String body = "11=" + ids.get(i) + "|" + fields.apply(i);
      rig.venue.call(venue -> venue.session("A").send("8", body));
    }
    rig.world.runFor(100 * MS);
  }
}
