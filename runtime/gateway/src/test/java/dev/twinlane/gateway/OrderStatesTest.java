package dev.twinlane.gateway;

import dev.twinlane.gateway.fix.FixVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases of FIX 4.4's order state matrices that a day order can meet, by their groups. */
class OrderStatesTest extends OrderMatrix {
  OrderStatesTest() {
    super(FixVersion.FIX_4_4);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A filled | X A A 0 100; X 0 0 0 100; X F 1 20 80 32=20; X F 2 100 0 32=80 | ACCEPTED 100, FILL 80, FILL 0
          A rejected | X A A 0 100; X 8 8 0 0 | REJECTED 0
          A rejected at once | X 8 8 0 0 | REJECTED 0
          A expired | X 0 0 0 100; X C C 0 0 | ACCEPTED 100, CANCELLED 0
          A done for the day | X 0 0 0 100; X F 1 20 80 32=20; X 3 3 20 0; X B B 20 0 | ACCEPTED 100, FILL 80, CANCELLED 0
          B cancelled | X 0 0 0 100; cancel; Y 6 6 0 100; Y 4 4 0 0 | ACCEPTED 100, ACCEPTED 0
          B refused | X 0 0 0 100; cancel; Y 6 6 0 100; Y no 0 | ACCEPTED 100, REJECTED 100
          B refused at once | X 0 0 0 100; cancel; Y no 0 | ACCEPTED 100, REJECTED 100
          B refused after fills | X 0 0 0 100; cancel; X F 1 20 80 32=20; Y 6 6 20 80; X F 6 30 70 32=10; Y no 1 | ACCEPTED 100, FILL 80, FILL 70, REJECTED 70
          B accepted meanwhile | cancel; X A A 0 100; X 0 0 0 100; Y 6 6 0 100; Y 4 4 0 0 | ACCEPTED 100, ACCEPTED 0
          B fills meanwhile | X 0 0 0 100; cancel; X F 1 20 80 32=20; Y 6 6 20 80; X F 6 30 70 32=10; Y 4 4 30 0 | ACCEPTED 100, FILL 80, FILL 70, ACCEPTED 0
          B too late | X 0 0 0 100; cancel; Y 6 6 0 100; X F 6 100 0 32=100; Y no 2 | ACCEPTED 100, FILL 0, REJECTED 0
          B not yet accepted | cancel; Y 6 6 0 100; X 0 6 0 100; Y 4 4 0 0 | ACCEPTED 100, ACCEPTED 0
          B never accepted | cancel; Y 6 6 0 100; Y 4 4 0 0 | ACCEPTED 100, ACCEPTED 0
          B unknown | X 0 0 0 100; cancel; Y no 8 102=1 | ACCEPTED 100, REJECTED 100, CANCELLED 0
          C raised | X 0 0 0 100; replace 110; Y E E 0 100; Y 5 0 0 110; Y F 1 10 100 32=10 | ACCEPTED 100, ACCEPTED 110, FILL 100
          C fills meanwhile | X 0 0 0 100; replace 120; Y E E 0 100; X F E 10 90 32=10; Y 5 1 10 110; Y F 2 120 0 32=110 | ACCEPTED 100, FILL 90, ACCEPTED 110, FILL 0
          C filled and raised | X 0 0 0 100; replace 120; X F 2 100 0 32=100; Y 5 1 100 20; Y F 2 120 0 32=20 | ACCEPTED 100, FILL 0, ACCEPTED 0, FILL 0
          C too late | X 0 0 0 100; replace 100; X F 2 100 0 32=100; Y no 2 | ACCEPTED 100, FILL 0, REJECTED 0
          C refused after fills | X 0 0 0 100; replace 120; X F 1 10 90 32=10; Y E E 10 90; Y no 1; X F 2 100 0 32=90 | ACCEPTED 100, FILL 90, REJECTED 90, FILL 0
          C pending though filled | X 0 0 0 100; replace 120; X F 2 100 0 32=100; Y E E 100 0; Y no 2 | ACCEPTED 100, FILL 0, REJECTED 0
          C not yet accepted | replace 80; Y E E 0 100; Y 5 0 0 80 | ACCEPTED 100, ACCEPTED 80
          C lowered | X 0 0 0 100; replace 80; X F 1 10 90 32=10; Y 5 1 10 70; Y F 2 80 0 32=70 | ACCEPTED 100, FILL 90, ACCEPTED 70, FILL 0
          C lowered to its fills | X 0 0 0 100; replace 70; X F 1 70 30 32=70; Y 5 2 70 0 | ACCEPTED 100, FILL 30, ACCEPTED 70, CANCELLED 0
          C lowered below its fills | X 0 0 0 100; replace 70; X F 1 80 20 32=80; Y 5 2 80 0 | ACCEPTED 100, FILL 20, ACCEPTED 70, CANCELLED 0
          D two in turn | X 0 0 0 100; replace 80; Y 5 0 0 80; replace 60; Y F 1 5 75 32=5; Z 5 1 5 55 | ACCEPTED 100, ACCEPTED 80, FILL 75, ACCEPTED 55
          D the first refused | X 0 0 0 100; replace 80; Y no 0; replace 60; Z 5 0 0 60 | ACCEPTED 100, REJECTED 100, ACCEPTED 60
          D the first pending and refused | X 0 0 0 100; replace 80; Y E E 0 100; Y no 0; replace 60; Z 5 0 0 60 | ACCEPTED 100, REJECTED 100, ACCEPTED 60
          D chained | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Y 5 0 0 80; Z E E 0 80; Z 5 0 0 70 | ACCEPTED 100, ACCEPTED 80, ACCEPTED 70
          D both pending | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Z E E 0 100; Y 5 E 0 80; Z 5 0 0 70 | ACCEPTED 100, ACCEPTED 80, ACCEPTED 70
          D both refused | X 0 0 0 100; replace 80; replace 70; Y no 0; Z no 0 | ACCEPTED 100, REJECTED 100, REJECTED 100
          D the second refused | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Y 5 0 0 80; Z no 0; Y F 1 10 70 32=10 | ACCEPTED 100, ACCEPTED 80, REJECTED 80, FILL 70
          D only the second accepted | X 0 0 0 100; replace 80; replace 70; Y no 0; Z 5 0 0 70 | ACCEPTED 100, REJECTED 100, ACCEPTED 70
          D fills under each ID | X 0 0 0 100; replace 80; replace 60; Y E E 0 100; X F E 5 95 32=5; Y 5 E 5 75; Y F E 10 70 32=5; Z 5 1 10 50; Z F 2 60 0 32=50 | ACCEPTED 100, FILL 95, ACCEPTED 75, FILL 70, ACCEPTED 50, FILL 0
          D replaced and cancelled | X 0 0 0 100; replace 80; cancel; Y 5 6 0 80; Z 4 4 0 0 | ACCEPTED 100, ACCEPTED 80, ACCEPTED 0
          D the second refused first | X 0 0 0 100; replace 80; replace 70; Y E E 0 100; Z no E 102=3; Y 5 0 0 80 | ACCEPTED 100, REJECTED 100, ACCEPTED 80
          E cancelled unasked | X 0 0 0 100; X F 1 10 90 32=10; X 4 4 10 0 | ACCEPTED 100, FILL 90, CANCELLED 0
          E restated | X 0 0 0 100; X D 0 0 90; X F 1 10 80 32=10; X D 1 10 50 | ACCEPTED 100, RESTATED 90, FILL 80, RESTATED 50
          E replaced unasked | X 0 0 0 100; X 5 0 0 60 | ACCEPTED 100, RESTATED 60
          E rejected after all | X 0 0 0 100; X 8 8 0 0 | ACCEPTED 100, CANCELLED 0
          E no longer the best | X 0 0 0 100; X 4 4 0 0 378=9 | ACCEPTED 100, CANCELLED 0
          E held and then activated | X 0 0 0 100 636=N; X 0 0 0 100 636=Y; X F 2 100 0 32=100 | ACCEPTED 100, FILL 0
          E raised unasked after a fill | X 0 0 0 100; X F 1 10 90 32=10; X D 1 10 110 378=2 | ACCEPTED 100, FILL 90, RESTATED 110
          F a duplicate | X 0 0 0 100; X F 1 10 90 32=10; X 8 1 10 90 103=6 | ACCEPTED 100, FILL 90
          F the duplicate first | X 8 0 0 100 103=6; X 0 0 0 100 | ACCEPTED 100
          F a status for the copy | X 0 0 0 100; X I 0 0 100 | ACCEPTED 100
          F given by telephone | X 8 8 0 0 103=7 | REJECTED 0
          G unknown at first | X I 8 0 0 103=5; X 0 0 0 100 | ACCEPTED 100
          G all along | X I A 0 100; X 0 0 0 100; X F 1 20 80 32=20; X I 1 20 80; X F 2 100 0 32=80; X I 2 100 0 | ACCEPTED 100, FILL 80, FILL 0
          G while a replace is pending | X 0 0 0 100; replace 120; Y E E 0 100; X I E 0 100; Y 5 0 0 120; X I 0 0 120; Y I 0 0 120 | ACCEPTED 100, ACCEPTED 120
          I killed | X 4 4 0 0 | ACCEPTED 100, CANCELLED 0
          I killed after its acceptance | X 0 0 0 100; X 4 4 0 0 | ACCEPTED 100, CANCELLED 0
          I filled in part | X F 1 10 90 32=10; X 4 4 10 0 | ACCEPTED 100, FILL 90, CANCELLED 0
          J busted and corrected | X F 1 10 90 32=10; X F 2 100 0 32=90; X H 1 90 10 19=1; X G 1 40 60 19=2 32=40; X F 2 100 0 32=60 | ACCEPTED 100, FILL 90, FILL 0, BUSTED 0, BUSTED 0, FILL 0, FILL 0
          J repriced | X F 2 100 0 32=100; X G 2 100 0 19=1 32=100 | ACCEPTED 100, FILL 0, BUSTED 0, FILL 0
          J corrected after the day | X F 1 50 50 32=50; X 3 3 50 0; X G 3 40 0 19=1 32=40 | ACCEPTED 100, FILL 50, CANCELLED 0, BUSTED 0, FILL 0
          J corrected twice | X F 2 100 0 32=100; X G 2 100 0 19=1 32=100; X G 2 100 0 19=2 32=100 | ACCEPTED 100, FILL 0, BUSTED 0, FILL 0, BUSTED 0, FILL 0
          J booked anew | X F 1 50 50 32=50; X 4 4 50 0; X H 4 0 0 19=1; X F 4 40 0 32=40 | ACCEPTED 100, FILL 50, CANCELLED 0, BUSTED 0, FILL 0
          J the correction busted | X F 1 50 50 32=50; X G 1 40 60 19=1 32=40; X H 0 0 100 19=2 | ACCEPTED 100, FILL 50, BUSTED 50, FILL 50, RESTATED 60, BUSTED 60, RESTATED 100
          K suspended | X 0 0 0 100; X 9 9 0 100; X F 2 100 0 32=100 | ACCEPTED 100, FILL 0
          K reinstated | X 0 0 0 100; X 9 9 0 100; X D 0 0 100; X F 2 100 0 32=100 | ACCEPTED 100, RESTATED 100, FILL 0
          K cancelled at a halt | X 0 0 0 100; X 4 4 0 0 378=6 | ACCEPTED 100, CANCELLED 0
          L stopped | X 0 0 0 100; X 7 7 0 100 32=10; X F 7 10 90 32=10 | ACCEPTED 100, FILL 90
          """)
  void theStrategyHearsEachChangeWithWhatRests(String name, String steps, String heard) {
    play(steps, heard);
  }
}
