package dev.twinlane.gateway;

import dev.twinlane.gateway.SessionRules.Field;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one login has in place of its venue's settings. Whatever is empty is as for the venue.
 *
 * @param name as in {@link FixSettings#logins}. A login that is in neither of the venue's lists is
 *     retired, and connects only until its orders have ended
 * @param sender our CompID, if that is not the name
 * @param target the venue's CompID
 */
public record LoginSettings(
    String name, String sender, String target, List<Field> logonTags, AtSite north, AtSite south) {
  public static final int MAX_ADDRESSES = 8;

  /** A host name or an IP address, and a port. */
  public record Place(String host, int port) {
    public Place {
      if (host.isBlank() || port < 1 || port > 65_535) {
        throw new BadInputException("a venue's address needs a host, and a port from 1 to 65535");
      }
    }

    @Override
    public String toString() {
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
  }

  /** The addresses that one site tries in turn, and the fields that it adds to each header. */
  public record AtSite(List<Place> places, List<Field> headerTags) {
    public static final AtSite USUAL = new AtSite(List.of(), List.of());

    public AtSite {
      places = List.copyOf(places);
      headerTags = List.copyOf(headerTags);
    }

    /** Fills in what is empty. */
    public AtSite over(AtSite usual) {
      return new AtSite(
          places.isEmpty() ? usual.places : places, merge(usual.headerTags, headerTags));
    }
  }

  public LoginSettings {
    logonTags = List.copyOf(logonTags);
  }

  /** Returns those of a login that has nothing of its own. */
  public static LoginSettings usual(String name) {
    return new LoginSettings(name, "", "", List.of(), AtSite.USUAL, AtSite.USUAL);
  }

  public AtSite at(Site site) {
    return site == Site.NORTH ? north : south;
  }

  /** Fills in what is empty. A tag of its own replaces a usual one of the same number. */
  public LoginSettings over(LoginSettings usual) {
    return new LoginSettings(
        name,
        sender.isEmpty() ? usual.sender : sender,
        target.isEmpty() ? usual.target : target,
        merge(usual.logonTags, logonTags),
        north.over(usual.north),
        south.over(usual.south));
  }

  private static List<Field> merge(List<Field> usual, List<Field> own) {
    return Stream.concat(
            usual.stream().filter(one -> own.stream().noneMatch(other -> other.tag() == one.tag())),
            own.stream())
        .toList();
  }
}
