package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.adapter.FixField;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.wire.ManualEntry.Account;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OwnAccountsTest {
  @Test
  void anAccountIsClosedUnderItsPlainestProfileAndARouteIsNoAccount() {
    List<FixField> dark = List.of(new FixField(100, "DARK"));
    List<Profile> profiles =
        List.of(
            new Profile(List.of(), 0, "HOUSE", List.of()),
            new Profile(List.of(), 1, "CLIENT", dark),
            new Profile(List.of(), 2, "CLIENT", List.of()),
            new Profile(List.of(), 3, "", dark),
            new Profile(List.of("other"), 4, "OTHER", List.of()));
    var settings = new OrderSettings("", "", Map.of(), profiles, 0, List.of(), List.of());

    assertThat(new OwnAccounts(5, settings, "maker").list())
        .containsExactlyInAnyOrder(new Account(5, 1, 2), new Account(5, 2, 2));
  }
}
