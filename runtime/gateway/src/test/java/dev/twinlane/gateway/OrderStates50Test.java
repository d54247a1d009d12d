package dev.twinlane.gateway;

import dev.twinlane.gateway.fix.FixVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * FIX 5.0 SP2 has the matrices of FIX 4.4, which {@link OrderStatesTest} plays in full through the
 * same code. Here is one case of each group, and the values that are new.
 */
class OrderStates50Test extends OrderMatrix {
  OrderStates50Test() {
    super(FixVersion.FIXT_1_1);
  }

  @Override
  String about(String requestId, String fields) {
    return "1128=9|" + super.about(requestId, fields);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A filled | X A A 0 100; X 0 0 0 100; X F 1 20 80 32=20; X F 2 100 0 32=80 | ACCEPTED 100, FILL 80, FILL 0
          B fills meanwhile | X 0 0 0 100; cancel; X F 1 20 80 32=20; Y 6 6 20 80; X F 6 30 70 32=10; Y 4 4 30 0 | ACCEPTED 100, FILL 80, FILL 70, ACCEPTED 0
          C lowered | X 0 0 0 100; replace 80; X F 1 10 90 32=10; Y 5 1 10 70; Y F 2 80 0 32=70 | ACCEPTED 100, FILL 90, ACCEPTED 70, FILL 0
          D the second refused first | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Z no E 102=3; Y 5 0 0 80 | ACCEPTED 100, REJECTED 100, ACCEPTED 80
          E restated | X 0 0 0 100; X D 0 0 90; X F 1 10 80 32=10; X D 1 10 50 | ACCEPTED 100, RESTATED 90, FILL 80, RESTATED 50
          F a duplicate | X 0 0 0 100; X F 1 10 90 32=10; X 8 1 10 90 103=6 | ACCEPTED 100, FILL 90
          G unknown at first | X I 8 0 0 103=5; X 0 0 0 100 | ACCEPTED 100
          I filled in part | X F 1 10 90 32=10; X 4 4 10 0 | ACCEPTED 100, FILL 90, CANCELLED 0
          J corrected twice | X F 2 100 0 32=100; X G 2 100 0 19=1 32=100; X G 2 100 0 19=2 32=100 | ACCEPTED 100, FILL 0, BUSTED 0, FILL 0, BUSTED 0, FILL 0
          K reinstated | X 0 0 0 100; X 9 9 0 100; X D 0 0 100; X F 2 100 0 32=100 | ACCEPTED 100, RESTATED 100, FILL 0
          L stopped | X 0 0 0 100; X 7 7 0 100 32=10; X F 7 10 90 32=10 | ACCEPTED 100, FILL 90
          activated by the venue | X 0 0 0 100 636=N; X L 0 0 100 636=Y; X F 2 100 0 32=100 | ACCEPTED 100, FILL 0
          released to clearing | X F 2 100 0 32=100; X K 2 100 0 32=100 | ACCEPTED 100, FILL 0
          """)
  void theStrategyHearsEachChangeWithWhatRests(String name, String steps, String heard) {
    play(steps, heard);
  }
}
