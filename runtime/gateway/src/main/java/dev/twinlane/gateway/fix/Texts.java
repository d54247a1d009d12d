package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import dev.twinlane.adapter.FixFields;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The texts of one message after another. A report is asked for some seventy fields, most of them
 * absent or asked for before. So the usual tags are looked up in a table, and each text is made
 * once.
 */
public final class Texts implements FixFields {
  private static final int USUAL_TAGS = 1024;

  /** By tag, one more than the index of its first field, or 0. */
  private final short[] places = new short[USUAL_TAGS];

  private final @Nullable String[] byIndex;
  private @Nullable FIXMessage message;

  public Texts(int maxFields) {
    byIndex = new String[maxFields];
  }

  /** Turns to a message. The texts are valid for as long as that is. */
  public Texts of(Fields fields) {
    message = fields.message();
    Arrays.fill(places, (short) 0);
    for (int index = message.getFieldCount() - 1; index >= 0; index--) {
      int tag = message.tagAt(index);
      byIndex[index] = null;
      if (isUsual(tag)) {
        places[tag] = (short) (index + 1);
      }
    }
    return this;
  }

  @Override
  public String text(int tag) {
    return isUsual(tag) && places[tag] == 0 ? "" : present(tag);
  }

  private String present(int tag) {
    FIXMessage fields = Objects.requireNonNull(message);
    if (!isUsual(tag)) {
      return new Fields(fields).text(tag);
    }
    int index = places[tag] - 1;
    String text = byIndex[index];
    if (text == null) {
      FIXValue value = fields.valueAt(index);
      text = Fields.text(tag, value);
      byIndex[index] = text;
    }
    return text;
  }

  private static boolean isUsual(int tag) {
    return tag >= 0 && tag < USUAL_TAGS;
  }
}
