package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Users;
import dev.twinlane.io.BadInputException;
import java.util.Map;

/**
 * An authenticated request. Its methods throw {@link BadInputException} at a bad value.
 *
 * @param values the query's, and those of the {@code {names}} in the route's path
 */
public record Request(Users.User user, Map<String, String> values, byte[] body) {
  /** Returns a value, which is empty if it was not given. */
  public String text(String name) {
    return values.getOrDefault(name, "");
  }

  public long number(String name, long lowest, long highest, long usual) {
    String text = values.get(name);
    if (text == null) {
      return usual;
    }
    try {
      long number = Long.parseLong(text);
      if (number >= lowest && number <= highest) {
        return number;
      }
    } catch (NumberFormatException refusedBelow) {
      // The same words serve both mistakes.
    }
    throw new BadInputException(name + " must be a whole number from " + lowest + " to " + highest);
  }

  public boolean flag(String name) {
    String text = values.getOrDefault(name, "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new BadInputException(name + " must be true or false");
    }
    return text.equals("true");
  }

  /** Returns the user whom an {@link #author} ends in. No user's name has a space. */
  public static String userOf(String author) {
    return author.substring(author.lastIndexOf(' ') + 1);
  }

  /** Returns the name to record. It always ends in the one that the credentials prove. */
  public String author() {
    String claimed = text(Route.OPERATOR);
    if (claimed.isEmpty() || claimed.equals(user.name())) {
      return user.name();
    }
    String both = claimed + " via " + user.name();
    if (!both.matches("\\P{C}{1,64}")) {
      throw new BadInputException(
          "the operator's name and the user's may have 59 printable characters between them");
    }
    return both;
  }
}
