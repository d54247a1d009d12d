package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.FixSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a login or a symbol its venue's name too, if an earlier venue has one like it. */
final class Naming {
  private final String venue;
  private final Set<String> elsewhere;
  private final Set<String> here = new HashSet<>();

  Naming(String venue, Stream<String> earlier) {
    this.venue = venue;
    elsewhere = earlier.collect(Collectors.toSet());
  }

  /** Returns the name under which the cluster knows what stands at a key. */
  String name(Section table, String key, String given) {
    String plain = checked(table, key, FixSettings.plain(venue, given));
    String name = elsewhere.contains(given) ? FixSettings.qualified(venue, plain) : given;
    table.require(here.add(plain) && !elsewhere.contains(name), key, given + " is listed twice");
    return name;
  }

  static String checked(Section table, String key, String name) {
    table.check(key, () -> FixSettings.checkNames("name", List.of(name)));
    table.require(name.equals(name.strip()), key, Section.quote(name) + " has a space at one end");
    return name;
  }
}
