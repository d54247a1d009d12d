package dev.twinlane.adapter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The body of a new order, a cancel, a replace or a status request, before it is written. */
public final class FixRequest implements FixFields {
  private static final int USUAL_FIELDS = 16;

  private final String type;
  private final String strategy;
  private final int profile;
  private final List<FixField> fields = new ArrayList<>(USUAL_FIELDS);

  public FixRequest(String type, String strategy, int profile) {
    this.type = type;
    this.strategy = strategy;
    this.profile = profile;
  }

  /** Returns its MsgType: D, F, G or H. */
  public String type() {
    return type;
  }

  /** Returns the name of the strategy whose order it concerns. */
  public String strategy() {
    return strategy;
  }

  /** Returns the number of the order's profile, or 0. */
  public int profile() {
    return profile;
  }

  /** Returns the fields in the order in which they are written, behind ClOrdID and OrigClOrdID. */
  public List<FixField> fields() {
    return Collections.unmodifiableList(fields);
  }

  @Override
  public String text(int tag) {
    for (FixField field : fields) {
      if (field.tag() == tag) {
        return field.value();
      }
    }
    return "";
  }

  /**
   * Adds a field at the end, even if its tag is there already, as a repeating group needs.
   *
   * @throws IllegalArgumentException if only the gateway may write that tag
   */
  public FixRequest add(int tag, String value) {
    if (isReserved(tag)) {
      throw new IllegalArgumentException("only the gateway writes the field " + tag);
    }
    fields.add(new FixField(tag, value));
    return this;
  }

  /** Like {@link #add}, in place of any fields with that tag. */
  public FixRequest set(int tag, String value) {
    return remove(tag).add(tag, value);
  }

  public FixRequest remove(int tag) {
    fields.removeIf(field -> field.tag() == tag);
    return this;
  }

  /** The session's fields, those of passwords, and the IDs by which answers are found. */
  private static boolean isReserved(int tag) {
    return switch (tag) {
      case 8, 9, 10, 11, 34, 35, 41, 43, 49, 52, 56, 97, 122, 554, 925 -> true;
      default -> false;
    };
  }
}
