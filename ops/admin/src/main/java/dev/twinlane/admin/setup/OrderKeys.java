package dev.twinlane.admin.setup;

import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.api.Ticket;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.OrderSettings.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the keys of {@code [venues.NAME]} that say what goes into orders. */
final class OrderKeys {
  static final String KEYS =
      "dialect,dialect_jar,dialect_options,account,tags,profiles,self_trade_tag,self_trade_ids,report_tags,replaces_what_rests";

  private static final int MAX_TAG = 999_999_999;
  private static final int MAX_TAGS = 32;
  private static final String TAG = "[1-9][0-9]{0,8}";
  private static final String VALUE = "[ -~]{1,64}";

  private OrderKeys() {}

  static OrderSettings read(Section venue) {
    List<Profile> profiles = new ArrayList<>(List.of(profile(venue)));
    for (Section table : venue.tables("profiles")) {
      profiles.add(profile(table.allow("strategies", "number", "account", "tags")));
    }
    Section given = venue.table("dialect_options");
    Map<String, String> options = new TreeMap<>();
    given.keys().forEach(key -> options.put(key, given.scalar(key)));
    int selfTradeTag = venue.count("self_trade_tag", 1, MAX_TAG, 0);
    venue.require(
        selfTradeTag != 0 || !venue.has("self_trade_ids"),
        "self_trade_ids",
        "self_trade_ids needs self_trade_tag");
    if (selfTradeTag != 0) {
      field(venue, "self_trade_tag", selfTradeTag + "=1");
    }
    OrderSettings settings =
        new OrderSettings(
            venue.has("dialect") ? venue.text("dialect") : OrderSettings.STANDARD.dialect(),
            venue.has("dialect_jar") ? venue.path("dialect_jar").toAbsolutePath().toString() : "",
            options,
            profiles,
            selfTradeTag,
            venue.texts("self_trade_ids").stream()
                .map(id -> value(venue, "self_trade_ids", id))
                .toList(),
            few(venue, "report_tags").stream().map(tag -> reportTag(venue, tag)).toList(),
            venue.flag("replaces_what_rests", false));
    venue.at("dialect", settings::loadDialect);
    return settings;
  }

  private static Profile profile(Section table) {
    return new Profile(
        table.texts("strategies"),
        table.count("number", 1, Ticket.MAX_PROFILE, 0),
        table.has("account") ? value(table, "account", table.text("account")) : "",
        few(table, "tags").stream().map(text -> field(table, "tags", text)).toList());
  }

  private static FixField field(Section table, String key, String text) {
    table.require(
        text.matches(TAG + "=(?s).*"),
        key,
        "each of tags is a number and a value, as in \"100=XNAS\"");
    String[] parts = text.split("=", 2);
    table.require(
        !List.of("38", "44", "54", "55").contains(parts[0]),
        key,
        "each order has its own quantity, price, side and symbol, so no tag may set " + parts[0]);
    try {
      return new FixRequest("", "", 0)
          .add(Integer.parseInt(parts[0]), value(table, key, parts[1]))
          .fields()
          .get(0);
    } catch (IllegalArgumentException reserved) {
      throw table.refusal(key, String.valueOf(reserved.getMessage()));
    }
  }

  private static int reportTag(Section venue, String text) {
    venue.require(text.matches(TAG), "report_tags", Section.quote(text) + " is no tag's number");
    return Integer.parseInt(text);
  }

  private static List<String> few(Section table, String key) {
    List<String> texts = table.texts(key);
    table.require(texts.size() <= MAX_TAGS, key, key + " may list " + MAX_TAGS + " at most");
    return texts;
  }

  private static String value(Section table, String key, String text) {
    table.require(
        text.matches(VALUE),
        key,
        "a value in " + key + " must be 1 to 64 printable ASCII characters");
    return text;
  }
}
