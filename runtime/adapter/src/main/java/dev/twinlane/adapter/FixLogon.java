package dev.twinlane.adapter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A Logon before it is written. {@link #text} also gives its header exactly as that will be sent,
 * with MsgType, MsgSeqNum, SendingTime and both CompIDs, which is what a signature covers.
 */
public final class FixLogon implements FixFields {
  /** The fields that frame the message, or on which the session's numbers and timers depend. */
  private static final Set<Integer> RESERVED =
      Set.of(8, 9, 10, 34, 35, 43, 49, 52, 56, 97, 98, 108, 122, 141);

  private final List<FixField> header;
  private final List<FixField> fields;
  private final Optional<String> secret;
  private boolean secretIsTaken;

  public FixLogon(List<FixField> header, List<FixField> fields, Optional<String> secret) {
    this.header = List.copyOf(header);
    this.fields = new ArrayList<>(fields);
    this.secret = secret;
  }

  /** Returns the fields of its body, in the order in which they are written. */
  public List<FixField> fields() {
    return Collections.unmodifiableList(fields);
  }

  @Override
  public String text(int tag) {
    return Stream.concat(header.stream(), fields.stream())
        .filter(field -> field.tag() == tag)
        .map(FixField::value)
        .findFirst()
        .orElse("");
  }

  /**
   * Returns the login's line of {@code venue-passwords}, if it has one. The gateway then no longer
   * sends that as a password, so a key for signing never leaves the host.
   */
  public Optional<String> takeSecret() {
    secretIsTaken = true;
    return secret;
  }

  public boolean secretIsTaken() {
    return secretIsTaken;
  }

  /**
   * Adds a field at the end, in place of any with its tag.
   *
   * @throws IllegalArgumentException if only the gateway may write that tag
   */
  public FixLogon set(int tag, String value) {
    remove(tag).fields.add(new FixField(tag, value));
    return this;
  }

  /** Throws like {@link #set}. */
  public FixLogon remove(int tag) {
    if (RESERVED.contains(tag)) {
      throw new IllegalArgumentException("only the gateway writes the field " + tag);
    }
    fields.removeIf(field -> field.tag() == tag);
    return this;
  }
}
