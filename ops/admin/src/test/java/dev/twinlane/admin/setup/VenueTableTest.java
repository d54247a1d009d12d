package dev.twinlane.admin.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.backup.CopiedSymbols;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueTableTest {
  private static final String TOML =
      """
      data = "/srv/data"
      archive = "/srv/archive"
      north = { logs = ["one"], workers = ["one"] }
      south = { logs = ["one"], workers = ["one"] }
      witness = { host = "one" }
      [venues.broker]
      kind = "fix"
      host = "127.0.0.1"
      port = 7900
      target = "VENUE"
      logins = ["ORDERS1", "ORDERS2"]
      data_logins = ["DATA1"]
      heartbeat = "1s"
      symbols = ["AAA", "7203"]
      listings = [{ name = "7203", tick_size = 0.5, lot_size = 100 }]
      messages_per_second = 500
      logon_tags = { 8013 = "Y" }
      calendar = { zone = "Asia/Tokyo", open = "09:00", close = "15:30", reset = "06:00", until = "2027-12-31", holidays = ["2027-01-11"], early_closes = { 2027-12-30 = "11:30" } }
      account = "HOUSE"
      report_tags = ["30"]
      """;

  private static final String FEED =
      """
      [feed]
      kind = "moldudp64"
      north = { lines = ["233.252.0.1:26400", "233.252.0.2:26400"], interface = "eth1" }
      south = { lines = ["192.0.2.7:26400"], rerequest = ["192.0.2.1:26401"] }
      """;

  private static final String SECOND =
      """
      [venues.b]
      kind = "fix"
      host = "127.0.0.1"
      port = 7901
      target = "VENUE"
      logins = ["ORDERS1", "OTHER"]
      data_logins = ["DATA1"]
      symbols = ["AAA", "CCC"]
      listings = [{ name = "AAA", lot_size = 10 }]
      """;

  @TempDir Path directory;

  @Test
  void aRestoredStrategyKeepsItsVenueThoughAnotherHasItsTicker() throws IOException {
    SymbolNames configured = new SymbolNames(apply(TOML + SECOND).config());
    int atSecond = configured.number("", "CCC");
    SymbolTable added =
        SymbolTable.EMPTY.plus(
            configured.freeNumber("broker"), Instrument.named("CCC").with(Lineage.NONE.at(1)));
    CopiedSymbols copied = new CopiedSymbols(configured, added, SymbolTable.EMPTY);
    Deployment saved =
        new Deployment(
            0,
            "a",
            0,
            Site.NORTH,
            1,
            "",
            "",
            Map.of(),
            new int[] {atSecond},
            0,
            Deployment.Limits.DEFAULTS);

    Spec spec = Spec.restoring(saved, Map.of(), copied::number);

    assertThat(configured.with(added).numbers("", spec.symbols())).containsExactly(atSecond);
  }

  @Test
  void twoVenuesTakeAllTheSymbolsThatTheyMayHave() throws IOException {
    String many =
        IntStream.range(2, 65_536).mapToObj(i -> "\"T" + i + "\", ").collect(Collectors.joining());

    ClusterConfig config =
        apply((TOML + SECOND).replace("symbols = [", "symbols = [" + many)).config();

    assertThat(config.venues())
        .map(venue -> venue.symbols().size())
        .containsExactly(65_536, 65_536);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          open = "09:00", close = "15:30", reset = "12:00", reset_days = ["Sat"]
          open = "09:00", close = "15:30", reset = "15:30:20"
          open = "17:00", close = "16:59:40", reset = "17:00"
          open = "17:00", close = "17:00", reset = "17:00", reset_days = ["Sun"]
          """)
  void aResetMayLieAnywhereOutsideTheSessions(String hours) throws IOException {
    String toml = TOML.replace("open = \"09:00\", close = \"15:30\", reset = \"06:00\"", hours);

    assertThat(apply(toml).config().calendars().get(0).logins().resetDays()).isNotEmpty();
  }

  @Test
  void aVenueIsAddedAndOnlyWhatItSharesBearsItsName() throws IOException {
    apply(TOML);
    Setup.Result result = apply(TOML + SECOND);
    FixSettings second = result.config().venues().get(1);
    SymbolNames names = new SymbolNames(result.config());

    assertThat(result.toRestart())
        .containsExactly("north.log", "south.log", "north.desk", "south.desk");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(result.config());
    assertThat(second.logins()).containsExactly("ORDERS1@b", "OTHER");
    assertThat(second.symbols())
        .containsExactly(new Instrument("AAA@b", 100, 10), new Instrument("CCC", 100, 1));
    assertThat(names.numbers("--symbols", List.of("AAA,AAA@broker,AAA@b,CCC,CCC@b")))
        .containsExactly(0, 65536, 65537);
    assertThat(names.everywhere("restricted", List.of("AAA"))).containsExactly(0, 65536);
    assertThat(names.everywhere("restricted", List.of("AAA@broker"))).containsExactly(0);
    assertThat(names.spellingEverywhere(List.of(0, 65536))).containsExactly("AAA");
    assertThat(names.spellingEverywhere(List.of(0, 65537))).containsExactly("AAA@broker", "CCC");
    assertThat(names.ticker("aaa", "b")).contains("AAA@b");
    assertThat(names.name(65536)).isEqualTo("AAA@b");
    assertThatThrownBy(() -> names.number("--symbols", "CCC@broker"))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void noEditRenamesOrRenumbersALaterVenuesSymbol() throws IOException {
    apply(TOML + SECOND);
    assertThatThrownBy(() -> apply(TOML)).hasMessageContaining("keep [venues.b] in place 2");
    assertThatThrownBy(() -> apply(TOML + SECOND + FEED)).hasMessageContaining("has one venue");
    assertThatThrownBy(() -> apply(TOML.replace("\"7203\"]", "'7203', 'CCC']") + SECOND))
        .hasMessageContaining("as CCC@VENUE");
    SymbolNames names =
        new SymbolNames(
            apply(TOML.replace("\"7203\"]", "'7203', 'CCC@broker']") + SECOND).config());
    assertThat(names.numbers("--symbols", List.of("CCC@broker,CCC"))).containsExactly(2, 65537);
  }

  @Test
  void aTickerThatACommandGaveToAnotherVenueBearsItsOwnVenuesName() throws IOException {
    Instrument added = new Instrument("CCC", 100, 1).with(Lineage.NONE.at(1));
    SymbolNames names =
        new SymbolNames(apply(TOML + SECOND).config()).with(SymbolTable.EMPTY.plus(65535, added));

    assertThat(names.spelling(65537)).isEqualTo("CCC@b");
    assertThat(names.all()).allMatch(number -> names.number("", names.spelling(number)) == number);
  }

  @Test
  void aListingWithATickSizeKeepsItsVenuesDecimals() throws IOException {
    assertThat(apply(TOML + "decimals = 6").config().venues().get(0).symbols())
        .map(one -> one.pricing().decimals())
        .containsExactly(6, 6);
  }

  @Test
  void aLoginHasItsOwnAddressesTargetAndTagsAtEachSite() throws IOException {
    String own =
        """
        ["ORDERS1",
          { name = "ORDERS2", target = "B", north = ["one.example:1", "[::1]:2"], logon_tags = { 8013 = "N" }, header_tags = { 50 = "DESK", 142 = "NY" }, south_tags = { 142 = "CH" } }]
        south = ["192.0.2.1:3"]""";
    ClusterConfig config = apply(TOML.replace("[\"ORDERS1\", \"ORDERS2\"]", own)).config();
    FixSettings venue = config.venues().get(0);
    LoginSettings second = venue.settingsOf("ORDERS2");

    assertThat(venue.addresses(Site.NORTH, Passwords.NONE))
        .hasToString("[127.0.0.1:7900, one.example:1, ::1:2]");
    assertThat(venue.addresses(Site.SOUTH, Passwords.NONE)).hasToString("[192.0.2.1:3]");
    assertThat(venue.tls()).isTrue();
    assertThat(List.of(venue.settingsOf("ORDERS1").target(), second.target()))
        .containsExactly("VENUE", "B");
    assertThat(
            List.of(second.logonTags(), second.north().headerTags(), second.south().headerTags()))
        .map(tags -> tags.stream().map(one -> one.tag() + "=" + one.value()).toList().toString())
        .containsExactly("[8013=N]", "[142=NY, 50=DESK]", "[50=DESK, 142=CH]");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
  }

  @Test
  void aFileWithNoNewSettingGivesNoKeyThatEarlierReleasesRefuse() throws IOException {
    JsonNode venue = Json.tree(apply(TOML).config().venues().get(0));

    assertThat(venue.fieldNames()).toIterable().hasSize(13);
    assertThat(venue.get("session").fieldNames()).toIterable().hasSize(5);
  }

  @Test
  void whatAVenueOffersAgainstASilentSiteIsKeptWithTheCluster() throws IOException {
    String offers = "takeover = 'evicts'\ncross_cancel = true\ndrop_copy_logins = ['COPY1']";
    ClusterConfig config = apply(TOML.replace("heartbeat = \"1s\"", offers)).config();

    assertThat(config.venues().get(0).session().failover())
        .isEqualTo(new Failover(true, true, true, List.of("COPY1")));
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
    String turned =
        TOML.replace("heartbeat = \"1s\"", "drop_copy_logins = ['ORDERS2']")
            .replace(", \"ORDERS2\"]", "]");
    assertThatThrownBy(() -> apply(turned))
        .hasMessageContaining("cannot become one for drop copies");
  }

  @Test
  void aRetiredLoginKeepsItsAddressAndItsName() throws IOException {
    apply(TOML + SECOND);
    String edited = TOML.replace("\"ORDERS1\", ", "'NEW', ").replace("7900", "7950") + SECOND;
    assertThat(apply(edited).toRestart()).contains("north.log", "south.log");
    List<FixSettings> venues = apply(edited).config().venues();

    assertThat(venues.get(0).loginsWithRetired()).containsExactly("NEW", "ORDERS2", "ORDERS1");
    assertThat(venues.get(0).addresses("ORDERS1", Site.SOUTH, Passwords.NONE))
        .hasToString("[127.0.0.1:7900]");
    assertThat(venues.get(1).logins()).containsExactly("ORDERS1@b", "OTHER");
    assertThatThrownBy(() -> apply(edited.replace("'NEW'", "'OTHER'")))
        .hasMessageContaining("OTHER@VENUE");
    assertThatThrownBy(() -> apply(edited.replaceFirst("DATA1", "ORDERS1")))
        .hasMessageContaining("cannot become one for data");
    assertThat(apply(TOML + SECOND).config().venues().get(0).loginsWithRetired())
        .containsExactly("ORDERS1", "ORDERS2", "NEW");
  }

  @Test
  void aVenueThatOnlyTakesOrdersBorrowsTheFirstPricesThatThereAre() throws IOException {
    String bare = "version = 'FIXT.1.1'\nlogon_gap = '3s'\nforgets_session_messages = true\n";
    String second = SECOND.replace("data_logins = [\"DATA1\"]\n", bare);
    ClusterConfig config = apply(TOML + second).config();

    assertThat(config.venues().get(1).session())
        .extracting("version", "logonGapNs", "forgetsSessionMessages", "pricesFrom")
        .containsExactly(FixVersion.FIXT_1_1, 3_000_000_000L, true, "broker");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
    assertThatThrownBy(() -> apply(TOML + second + "decimals = 6"))
        .hasMessageContaining("AAA takes its prices from broker");
    assertThat(apply(TOML.replace("[\"DATA1\"]", "[]") + second).config().venues())
        .allMatch(venue -> venue.session().pricesFrom().isEmpty());
  }

  @Test
  void feedTakesThePlaceOfTheDataLogins() throws IOException {
    ClusterConfig config = apply(TOML + FEED).config();

    assertThat(config.venues().get(0).dataLogins()).isEmpty();
    assertThat(config.feeds().get(0).symbols()).containsExactly("AAA", "7203");
    assertThat(config.endpoints()).containsKeys("north.log/63", "south.log/63");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
    assertThat(apply(TOML + FEED.replace("eth1", "eth2")).toRestart())
        .containsExactly("north.log", "south.log");
    assertThatThrownBy(() -> apply(TOML)).hasMessageContaining("[feed] cannot change");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          , interface = "eth1"|''|23: a multicast group needs interface
          0.2:26400|0.1:26400|23: 233.252.0.1:26400 is listed twice
          192.0.2.7:26400|feed.example:1|24: "feed.example:1" is not an IPv4 address and a port
          192.0.2.1|233.252.0.9|24: a re-request server cannot be a multicast group
          interface = "eth1"|interfaces = ["eth1"]|23: interfaces has a name for each of the lines
          rerequest|glimpse|24: glimpse needs glimpse_login
          rerequest|glimpse_login = "TOO.LONG", glimpse|24: glimpse_login has 1 to 6
          AAA|LONGER.THAN8|14: the symbol LONGER.THAN8 cannot be in an ITCH feed
          """)
  void mistakeInTheFeedIsRefusedAtItsLine(String right, String wrong, String error) {
    assertThatThrownBy(() -> apply((TOML + FEED).replace(right, wrong)))
        .hasMessageContaining(error);
  }

  @Test
  void aSiteCanGainGlimpseAndAnInterfaceForEachLine() throws IOException {
    apply(TOML + FEED);
    String more =
        "interfaces = [\"eth1\", \"eth2\"], glimpse = [\"192.0.2.3:9\"], glimpse_login = \"FIRM\"";
    assertThat(Files.readString(directory.resolve("prod/cluster.json"))).doesNotContain("glimpse");
    ClusterConfig config = apply(TOML + FEED.replace("interface = \"eth1\"", more)).config();

    FeedSettings.Access north = config.feeds().get(0).north();
    assertThat(north.lines()).map(north::interfaceOf).containsExactly("eth1", "eth2");
    assertThat(north.glimpse().login()).isEqualTo("FIRM");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
  }

  private static final String TWO_FEEDS =
      (TOML + SECOND).replace("data_logins = [\"DATA1\"]\n", "")
          + FEED.replace("[feed]", "[feeds.one]\nsymbols = [\"AAA\", \"CCC\"]")
          + FEED.replace("[feed]", "[feeds.rest]").replace("26400", "26500");

  @Test
  void namedFeedsDivideTheSymbolsOfSeveralVenuesAndMoveNoPort() throws IOException {
    ClusterConfig before = apply(TWO_FEEDS.substring(0, TWO_FEEDS.indexOf("[feeds"))).config();
    ClusterConfig config = apply(TWO_FEEDS).config();

    assertThat(config.topology().feed(1).symbols().stream()).containsExactly(0, 65_537);
    assertThat(config.topology().feed(2).symbols().stream()).containsExactly(1, 65_536);
    assertThat(config.itch(2).orElseThrow().symbols()).containsExactly("7203", "AAA");
    assertThat(config.endpoints())
        .containsAllEntriesOf(before.endpoints())
        .containsKeys("north.log/64", "south.log/65");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
    assertThat(apply(TWO_FEEDS.replace("eth1", "eth2")).toRestart())
        .containsExactly("north.log", "south.log");
  }

  @Test
  void aFeedKeepsItsEndpointsWhileOthersComeAndGo() throws IOException {
    String both =
        TWO_FEEDS.replace(
            "[\"AAA\", \"CCC\"]\nlistings = [{ name = \"AAA\"",
            "[\"BBB\", \"CCC\"]\nlistings = [{ name = \"BBB\"");
    String alone =
        both.substring(0, both.indexOf("[feeds")) + both.substring(both.indexOf("[feeds.rest]"));
    apply(alone);
    ClusterConfig grown = apply(both).config();
    assertThat(grown.topology().feeds()).extracting("name").containsExactly("rest", "one");
    assertThat(grown.itch(2).orElseThrow().symbols()).containsExactly("AAA", "CCC");
    // The former release can read these settings.
    assertThat(directory.resolve("prod").resolve(ClusterFiles.CONFIG_FILE))
        .content()
        .doesNotContain("vacantBefore");

    ClusterConfig shrunk = apply(alone.replace("feeds.rest", "feeds.one")).config();
    assertThat(shrunk.topology().feedEndpoint(Site.NORTH, 1)).isEqualTo("north.log/65");
    assertThat(shrunk.topology().feedServedAt("north.log/65")).isEqualTo(1);
    assertThat(grown.endpoints()).containsAllEntriesOf(shrunk.endpoints());
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(shrunk);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one]\\nsymbols = ["AAA"|one]\\nsymbols = ["ZZZ"|"ZZZ" is no venue's symbol
          one]\\nsymbols = ["AAA"|one]\\nsymbols = ["AAA", "AAA@b"|would have AAA at two venues
          one]\\nsymbols = ["AAA", "CCC"]|one]|only one feed can take the symbols that are left
          rest]|rest]\\nsymbols = ["CCC"]|CCC is already in the feed one
          rest]|rest]\\nvenues = ["b"]|7203 is in no feed
          rest]|rest]\\nvenues = ["c"]|no venue is named "c"
          rest]|rest]\\nlog_node = 2|log_node
          """)
  void mistakeInNamedFeedsIsRefused(String right, String wrong, String error) {
    String toml = TWO_FEEDS.replace(right.replace("\\n", "\n"), wrong.replace("\\n", "\n"));
    assertThatThrownBy(() -> apply(toml)).hasMessageContaining(error);
  }

  @Test
  void aFirmsOwnFeedIsLoadedWhenItIsConfigured() throws IOException {
    String toml =
        TOML.replace("data_logins = [\"DATA1\"]\n", "")
            + """
            [feeds.vendor]
            kind = "example-feed"
            options = { user = "ann" }
            north = { servers = ["feed.example:9000"] }
            south = { servers = ["127.0.0.1:9000"] }
            """;
    ClusterConfig config = apply(toml).config();

    assertThat(config.own(1).orElseThrow().tls()).isTrue();
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
    assertThatThrownBy(() -> apply(toml.replace("user", "usr")))
        .hasMessageContaining("has only the option user");
    assertThatThrownBy(() -> apply(toml.replace("example-feed", "other")))
        .hasMessageContaining("no feed adapter is named other");
  }

  @Test
  void venueTakesThePlaceOfTheExchangeNode() throws IOException {
    ClusterConfig config = apply(TOML).config();

    FixSettings venue = config.venues().get(0);
    assertThat(venue.logins()).containsExactly("ORDERS1", "ORDERS2");
    assertThat(venue.tls()).isFalse();
    assertThat(venue.session().rate()).isEqualTo(500);
    assertThat(venue.session().calendar().earlyCloses()).hasSize(1);
    assertThat(venue.symbols())
        .containsExactly(new Instrument("AAA", 100, 1), new Instrument("7203", 5000, 100));
    assertThat(new SymbolNames(config).number("--symbols", "7203")).isEqualTo(1);
    assertThat(config.processes()).doesNotContain("exchange");
    assertThat(directory.resolve("prod/nodes").toFile().list())
        .containsExactlyInAnyOrderElementsOf(config.processes());
    assertThat(config.endpoints()).containsKeys("north.log/62", "south.log/62");
    assertThat(config.dataDirectory("north.log/62")).hasToString("/srv/data/north.log/gateway");
    assertThat(ClusterFiles.read(directory.resolve("prod"))).isEqualTo(config);
  }

  @Test
  void hostBeyondLoopbackGetsTlsAndOnlyTheGatewayAndDesksRestart() throws IOException {
    apply(TOML);
    Setup.Result result =
        apply(TOML.replace("127.0.0.1", "fix.example").replace("\"7203\"]", "\"7203\", \"C\"]"));

    assertThat(result.config().venues().get(0).tls()).isTrue();
    assertThat(result.toRestart())
        .containsExactly("north.log", "south.log", "north.desk", "south.desk");
  }

  @Test
  void venuesOwnAuthorityIsCopiedIntoTheConfiguration() throws IOException {
    apply(TOML);
    Path authority = directory.resolve("prod/certificates/ca.crt");
    ClusterConfig config =
        apply(TOML + "tls = true\ntrust = 'prod/certificates/ca.crt'\n").config();

    assertThat(config.venues().get(0).trustedPem())
        .isEqualToIgnoringWhitespace(Files.readString(authority));
    assertThatThrownBy(() -> apply(TOML + "tls = true\ntrust = 'cluster.toml'\n"))
        .hasMessageContaining("cannot be read as certificates");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Asia/Tokyo|Tokyo|18: "Tokyo" is not of the kind of "America/New_York"
          2027-01-11|2027-02-30|18: "2027-02-30" is not of the kind of
          "11:30"|"16:00"|18: the early close of 2027-12-30 lies outside the hours
          "06:00"|"12:00"|18: a reset must lie between the close and the open
          "06:00"|"15:30:19"|18: a reset must lie between the close and the open, and at least 20 s after
          "06:00"|"15:30", reset_days = ["Sun", "Fri"]|18: a reset must lie between the close and the open
          "06:00"|"12:00", reset_days = ["Wed"]|18: a reset must lie between the close and the open
          until = "2027-12-31",|''|18: [calendar] needs until
          8013|554|17: tag 554 is secret
          8013|141|17: tag 141 is the gateway's to set
          "fix"|"ouch"|7: kind cannot be "ouch"; choose from fix
          "AAA"|"AAA,BBB"|14: "AAA,BBB" has a comma; give each name its own quotes
          port =|prot =|9: unknown key "prot"
          7900|79000|9: port must be from 1 to 65535
          "DATA1"|"ORDERS2"|12: ORDERS2 is listed twice
          ["ORDERS1", "ORDERS2"]|[]|11: the venue needs logins
          listings|version = "FIX.4.3"\\nlistings|15: version cannot be "FIX.4.3"; choose from FIX.4.2, FIX.4.4, FIXT.1.1
          listings|version = "FIX.4.2"\\nlistings|15: version cannot change once a cluster is made
          listings|reset_on_logon = true\\nlistings|15: Twinlane cannot trade there: a venue that starts its numbers anew
          listings|prices_from = "broker"\\nlistings|15: prices_from is for a venue without data_logins
          "ORDERS2"|{ name = "ORDERS2", north = ["venue"] }|11: "venue" is not a host and a port
          "ORDERS2"|{ name = "ORDERS2", north = [] }|11: north takes 1 to 8 addresses
          "ORDERS2"|{ name = "ORDERS2", port = 1 }|11: unknown key "port"
          "ORDERS2"|{ target = "B" }|11: an entry of logins needs name
          "ORDERS2"|{ name = "OTHER", sender = "ORDERS1" }|11: ORDERS1 and OTHER are one session
          "ORDERS2"|{ name = "ORDERS2", sender = "OTHER" }|11: the sender of ORDERS2 cannot change
          logon_tags = { 8013 = "Y" }|header_tags = { 50 = "" }|17: tag 50 needs a value
          "ORDERS2"|2|11: logins must be a list of names in quotes, or of tables
          "1s"|"1500ms"|13: FIX counts heartbeats in seconds
          "AAA"|"AAA "|14: "AAA " has a space at one end
          "VENUE"|"BÖRSE"|10: the name "BÖRSE" must be 1 to 32 printable ASCII characters
          name = "7203"|name = "ZZZ"|15: "ZZZ" is not in symbols
          [venues.broker]|[venues]|6: give the venue a name
          witness =|exchange.host = "x"\\nwitness =|a cluster has [exchange] or [venues.NAME], not both
          [venues.broker]|[venues.other]|keep [venues.broker] in place 1
          "AAA", "7203"|"7203", "AAA"|14: symbols can only be added at the end; keep AAA in place 1
          "VENUE"|"OTHER"|10: the target of ORDERS1 cannot change once a cluster is made
          listings|tags = ["554=secret"]\\nlistings|15: only the gateway writes the field 554
          listings|tags = ["54=1"]\\nlistings|15: each order has its own quantity, price, side and symbol
          listings|tags = ["SMART"]\\nlistings|15: each of tags is a number and a value
          listings|profiles = [{ number = 64 }]\\nlistings|15: number must be from 1 to 63
          listings|dialect = "ib"\\nlistings|15: no dialect is named ib; there are example-broker, standard
          listings|dialect = "example-broker"\\nlistings|15: example-broker needs the option lender
          """)
  void mistakeIsRefusedAtItsLine(String right, String wrong, String error) throws IOException {
    apply(TOML);
    assertThatThrownBy(() -> apply(TOML.replace(right, wrong.replace("\\n", "\n"))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(error);
  }

  private Setup.Result apply(String toml) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.toml"), toml);
    return new Setup(directory.resolve("prod"))
        .apply(
            file,
            List.of(),
            (market, closes, settings, earlier) -> {
              throw new AssertionError("a cluster with a venue reads no market");
            });
  }
}
