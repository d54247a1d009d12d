package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.adapter.FixField;
import dev.twinlane.admin.client.OwnAccounts;
import dev.twinlane.engine.orders.Accounts.Part;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.ManualEntry.Account;
import dev.twinlane.wire.ManualEntry.Held;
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

  @Test
  void twoAccountsThatOffsetEachOtherAreNotFlatButTwoRoutesAre() {
    List<Profile> profiles = List.of(new Profile(List.of(), 3, "CLIENT", List.of()));
    var settings = new OrderSettings("", "", Map.of(), profiles, 0, List.of(), List.of());
    List<Part> parts =
        List.of(new Part(7, 0, 9), new Part(7, 3, -9), new Part(8, 0, 9), new Part(8, 2, -9));

    assertThat(new OwnAccounts(0, settings, "maker").offsetAmong(parts)).containsExactly(7);
    assertThat(new OwnAccounts(0, OrderSettings.STANDARD, "maker").offsetAmong(parts)).isEmpty();
  }

  @Test
  void aFormerAccountIsNotThePresentOneOfItsProfile() {
    List<Profile> profiles =
        List.of(
            new Profile(List.of(), 0, "PAIRS", List.of()),
            new Profile(List.of(), 2, "", List.of(new FixField(1, "CLIENT"))));
    String dialect = OrderSettings.STANDARD.dialect();
    var settings = new OrderSettings(dialect, "", Map.of(), profiles, 0, List.of(), List.of());
    var accounts = new OwnAccounts(0, settings, "maker");
    int pairs = AccountCode.of("PAIRS");

    assertThat(accounts.codes())
        .containsExactly(
            new AccountCode(0, 0, pairs), new AccountCode(0, 2, AccountCode.of("CLIENT")));
    assertThat(
            accounts.offsetAmong(
                List.of(new Part(7, 0, 9, AccountCode.of("HOUSE")), new Part(7, 0, -9, pairs))))
        .containsExactly(7);
  }

  @Test
  void anOperatorNamesAccountsAsTheBrokerDoes() {
    List<Profile> profiles = List.of(new Profile(List.of(), 3, "CLIENT", List.of()));
    var settings = new OrderSettings("", "", Map.of(), profiles, 0, List.of(), List.of());
    var stated = new StatedAccounts(List.of(new OwnAccounts(0, settings, "maker")), any -> 20);

    assertThat(stated.read(List.of("AAA=-300@usual", "CLIENT")))
        .containsExactly(new Held(0, 20, 0, -300), Held.rest(0, 3));
    assertThatThrownBy(() -> stated.read(List.of("HOUSE")))
        .hasMessage("it has no account 'HOUSE', only usual, CLIENT");
    assertThatThrownBy(() -> stated.read(List.of("usual", "CLIENT")))
        .hasMessageContaining("only one account");
    assertThatThrownBy(() -> stated.read(List.of("AAA=1@CLIENT", "AAA=2@CLIENT")))
        .hasMessageContaining("a second time");
  }
}
