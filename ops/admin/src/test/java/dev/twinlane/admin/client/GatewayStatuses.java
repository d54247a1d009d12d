package dev.twinlane.admin.client;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.gateway.GatewayControl.Status;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.wire.Instrument;
import java.util.List;

/** What a scripted gateway says of itself. */
public final class GatewayStatuses {
  static final MemberStatus MEMBER =
      new MemberStatus(
          0,
          "",
          0,
          0,
          0,
          0,
          0,
          "",
          List.of(),
          false,
          0,
          0,
          new MemberStatus.Growth(0, 0, 0, 0, 0),
          List.of());

  static final List<FixSettings> VENUES =
      List.of(
          new FixSettings(
              "broker",
              "localhost",
              1,
              false,
              "VENUE",
              List.of("A"),
              List.of("DATA"),
              1,
              List.of(Instrument.named("AAA"))));

  private GatewayStatuses() {}

  public static Status of(int version, long timeNs, long nextReport, LoginStatus... logins) {
    return new Status(
        MEMBER,
        true,
        timeNs,
        1,
        true,
        0,
        false,
        0,
        0,
        nextReport,
        0,
        0,
        List.of("broker"),
        List.of(logins),
        List.of(),
        List.of(),
        0,
        version,
        List.of(),
        List.of());
  }
}
