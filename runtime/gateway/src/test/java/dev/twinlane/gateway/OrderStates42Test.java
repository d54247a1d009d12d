package dev.twinlane.gateway;

import dev.twinlane.gateway.fix.FixVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The cases of FIX 4.2's order state matrices that a day order can meet. Each report has an
 * ExecTransType, which is 0 unless its step gives another, and a LastShares.
 */
class OrderStates42Test extends OrderMatrix {
  OrderStates42Test() {
    super(FixVersion.FIX_4_2);
  }

  @Override
  String about(String requestId, String fields) {
    return super.about(requestId, fields) + (fields.contains("|150=") ? "20=0|32=0|" : "");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          filled | X A A 0 100; X 0 0 0 100; X 1 1 20 80 32=20; X 2 2 100 0 32=80 | ACCEPTED 100, FILL 80, FILL 0
          rejected | X 8 8 0 0 | REJECTED 0
          done for the day | X 0 0 0 100; X 1 1 20 80 32=20; X 3 3 20 0 | ACCEPTED 100, FILL 80, CANCELLED 0
          cancelled | X 0 0 0 100; cancel; Y 6 6 0 100; Y 4 4 0 0 | ACCEPTED 100, ACCEPTED 0
          a cancel refused | X 0 0 0 100; cancel; Y 6 6 0 100; Y no 0 | ACCEPTED 100, REJECTED 100
          fills during a cancel | X 0 0 0 100; cancel; X 1 1 20 80 32=20; Y 6 6 20 80; X 1 6 30 70 32=10; Y 4 4 30 0 | ACCEPTED 100, FILL 80, FILL 70, ACCEPTED 0
          filled before a cancel | X 0 0 0 100; cancel; Y 6 6 0 100; X 2 6 100 0 32=100; Y no 2 102=0 | ACCEPTED 100, FILL 0, REJECTED 0
          raised | X 0 0 0 100; replace 110; Y E E 0 100; Y 5 5 0 110; Y 1 1 10 100 32=10 | ACCEPTED 100, ACCEPTED 110, FILL 100
          fills during a replace | X 0 0 0 100; replace 120; Y E E 0 100; X 1 E 10 90 32=10; Y 5 1 10 110; Y 2 2 120 0 32=110 | ACCEPTED 100, FILL 90, ACCEPTED 110, FILL 0
          filled and raised | X 0 0 0 100; replace 120; X 2 2 100 0 32=100; Y 5 1 100 20; Y 2 2 120 0 32=20 | ACCEPTED 100, FILL 0, ACCEPTED 0, FILL 0
          filled before a replace | X 0 0 0 100; replace 100; X 2 2 100 0 32=100; Y no 2 | ACCEPTED 100, FILL 0, REJECTED 0
          lowered | X 0 0 0 100; replace 80; X 1 1 10 90 32=10; Y 5 1 10 70; Y 2 2 80 0 32=70 | ACCEPTED 100, FILL 90, ACCEPTED 70, FILL 0
          lowered to its fills | X 0 0 0 100; replace 70; X 1 1 70 30 32=70; Y 5 5 70 0 | ACCEPTED 100, FILL 30, ACCEPTED 70, CANCELLED 0
          lowered below its fills | X 0 0 0 100; replace 70; X 1 1 80 20 32=80; Y 5 2 80 0 | ACCEPTED 100, FILL 20, ACCEPTED 70, CANCELLED 0
          two replaces in turn | X 0 0 0 100; replace 80; Y 5 5 0 80; replace 60; Y 1 1 5 75 32=5; Z 5 1 5 55 | ACCEPTED 100, ACCEPTED 80, FILL 75, ACCEPTED 55
          the first replace refused | X 0 0 0 100; replace 80; Y E E 0 100; Y no 0; replace 60; Z 5 5 0 60 | ACCEPTED 100, REJECTED 100, ACCEPTED 60
          chained replaces | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Y 5 5 0 80; Z E E 0 80; Z 5 5 0 70 | ACCEPTED 100, ACCEPTED 80, ACCEPTED 70
          the second replace refused | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Z no E 102=3; Y 5 5 0 80 | ACCEPTED 100, REJECTED 100, ACCEPTED 80
          cancelled unasked | X 0 0 0 100; X 1 1 10 90 32=10; X 4 4 10 0 | ACCEPTED 100, FILL 90, CANCELLED 0
          replaced unasked | X 0 0 0 100; X D 0 0 110 378=2; X 1 1 10 100 32=10 | ACCEPTED 100, RESTATED 110, FILL 100
          reduced as a correction | X 0 0 0 100; X D 0 0 90 20=2 378=5 | ACCEPTED 100, RESTATED 90
          a duplicate | X 0 0 0 100; X 1 1 10 90 32=10; X 8 1 10 90 103=6 | ACCEPTED 100, FILL 90
          a status for a copy | X 0 0 0 100; X 0 0 0 100 20=3 | ACCEPTED 100
          a status of an unknown order | X 8 8 0 0 20=3 103=5; X 0 0 0 100 | ACCEPTED 100
          a status all along | X A A 0 100 20=3; X 0 0 0 100; X 1 1 20 80 32=20; X 1 1 20 80 20=3; X 2 2 100 0 32=80; X 2 2 100 0 20=3 | ACCEPTED 100, FILL 80, FILL 0
          a status of a replaced order | X 0 0 0 100; replace 120; Y E E 0 100 20=3; Y 5 5 0 120; Y 5 5 0 120 20=3 | ACCEPTED 100, ACCEPTED 120
          killed | X 0 0 0 100; X 4 4 0 0 | ACCEPTED 100, CANCELLED 0
          killed in part | X 1 1 10 90 32=10; X 4 4 10 0 | ACCEPTED 100, FILL 90, CANCELLED 0
          busted and corrected | X 1 1 10 90 32=10; X 2 2 100 0 32=90; X 2 1 90 10 20=1 19=1; X 1 1 40 60 20=2 19=2 32=40; X 2 2 100 0 32=60 | ACCEPTED 100, FILL 90, FILL 0, BUSTED 0, BUSTED 0, FILL 0, FILL 0
          repriced | X 2 2 100 0 32=100; X 2 2 100 0 20=2 19=1 32=100 | ACCEPTED 100, FILL 0, BUSTED 0, FILL 0
          busted after a cancel | X 1 1 50 50 32=50; X 4 4 50 0; X 1 4 0 0 20=1 19=1; X 1 4 40 0 32=40 | ACCEPTED 100, FILL 50, CANCELLED 0, BUSTED 0, FILL 0
          stopped | X 0 0 0 100; X 7 7 0 100 32=10; X 1 7 10 90 32=10 | ACCEPTED 100, FILL 90
          """)
  void theStrategyHearsEachChangeWithWhatRests(String name, String steps, String heard) {
    play(steps, heard);
  }
}
