package dev.twinlane.admin.backup;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Tells the shorts of one file from its longs. A sign or a column of sides decides. If anything
 * else seems to call a position short, the file is refused, since a guess could turn that round.
 */
final class StatedSides {
  private static final Set<String> SHORT =
      Set.of(
          "short",
          "s",
          "sh",
          "sht",
          "shrt",
          "ss",
          "sell",
          "sold",
          "sld",
          "sell short",
          "short sell",
          "short sale",
          "sold short");
  private static final Set<String> LONG =
      Set.of("long", "l", "lg", "lng", "b", "buy", "bought", "bot");
  private static final Pattern SIDE_HEADING =
      Pattern.compile(
          "(position_?|pos_)?(side|direction|long_?(or_)?short|short_?long|l_?s|buy_?(or_)?sell|b_?s)(_?(indicator|ind|flag|code))?");
  private static final Pattern SHORT_HEADING =
      Pattern.compile(
          "(is_?|qty_|quantity_|shares_)?short(_?(qty|quantity|shares|position|flag|indicator|sale))?");
  private static final Pattern SIGN_HEADING =
      Pattern.compile("((qty|quantity|position|pos|shares)_?)?sign(_?(indicator|ind|flag|code))?");

  private static final Pattern VALUE_HEADING =
      Pattern.compile(
          "((market|mkt|position|current|net)_?)?val(ue)?(_\\w+)?|mv|notional|exposure");
  private static final Pattern NEGATIVE =
      Pattern.compile("[^\\p{L}\\d]*[-\u2212(]\\D*[\\d., ']*[1-9].*|.*[1-9][\\d.,]*-");
  private static final Pattern CREDIT_HEADING =
      Pattern.compile("(dr?|debit)_?(cr?|credit)(_\\w+)?|(cr|credit)_?(dr|debit)(_\\w+)?");
  private static final Set<String> CREDITS = Set.of("c", "cr", "credit");
  private static final Set<String> MINUS = Set.of("-", "\u2212", "-1");
  private static final Set<String> PLUS = Set.of("+", "1", "+1");
  private static final Pattern NOTHING = Pattern.compile("[-0.,]*|n|no|false|n/a");
  private static final Pattern SHORT_CAPTION =
      Pattern.compile(
          "(?i)\\bshorts?(\\W*+$|\\)| (position|holding|stock|sale|equit|securit|book|side))|\\bsold,? \\W?(but )?not yet purchased|\\bsold short\\b");
  private static final Pattern SHORT_TOTAL =
      Pattern.compile("(?i)\\bshorts?\\b(?![ -]term)|not yet purchased");

  /** Such as a fund's name, which ends no list of shorts. */
  private static final Pattern LONG_AND_SHORT = Pattern.compile("(?i)\\blong\\W{1,3}short\\b");

  private static final String REMEDY = "write shorts as negative, or add a column side";

  /** Such as "Equity Short" or "Short stock", but not "Short-term" or "UltraShort". */
  private static final Pattern SHORT_KIND =
      Pattern.compile(
          "short[ _-]+(position|holding|stock|sale|equit|securit|option|future|call|put|margin)\\w*|"
              + "((common|preferred|equit\\w+|stocks?|securit\\w+|options?|futures?|margin|sold|cash|net|etfs?|adrs?)[ _/:(-]+)*short\\)?");

  private static final Pattern LONG_CAPTION = Pattern.compile("(?i)\\b(longs?|negative|minus)\\b");

  private enum Column {
    READ,
    SIDE,
    SIGN,
    VALUE,
    CREDIT,
    /** Its heading has no letters, as +/- has none. */
    NAMELESS,
    /** Beside a quantity, it holds either the side or another number. */
    POSITION,
    SHORTS,
    OTHER;

    boolean isUnread() {
      return this != READ && this != SIDE && this != SIGN && this != SHORTS;
    }

    /** Returns whether a cell speaks of a short, in a file whose quantities have no signs. */
    boolean hintsAtShort(String word) {
      return switch (this) {
        case SHORTS -> !NOTHING.matcher(word).matches();
        case VALUE, POSITION -> NEGATIVE.matcher(word).matches();
        case CREDIT -> CREDITS.contains(word);
        case NAMELESS -> MINUS.contains(word);
        default -> false;
      };
    }
  }

  private final Set<String> read;
  private List<Column> columns = List.of();

  /** By column, the first row that it seems to call short against the quantity. */
  private final Map<Integer, String> doubts = new TreeMap<>();

  /** The columns that have other words too, so that an S there means something else. */
  private final Set<Integer> mixed = new HashSet<>();

  /** The columns that have a word for long. With one for short, they hold sides in any case. */
  private final Set<Integer> withLongs = new HashSet<>();

  private boolean underShortCaption;

  /** Whether a row with no side has come since the last total. */
  private boolean awaitsTotal;

  /** A file that has a negative quantity shows by that how it writes its shorts. */
  private boolean hasSigns;

  private String unsignedDoubt = "";

  /** {@code read} names the columns that have another meaning. */
  StatedSides(Set<String> read) {
    this.read = read;
  }

  /** Takes a title, or a line between rows. */
  void onCaption(String caption) {
    if (!LONG_CAPTION.matcher(caption).find()) {
      underShortCaption |= SHORT_CAPTION.matcher(caption).find();
    } else if (!LONG_AND_SHORT.matcher(caption).find()) {
      underShortCaption = false;
    }
  }

  /** Takes a row that sums up those above it. */
  void onTotal(VenueFile.Row row, String quantity) {
    String text = String.join(" ", row.cells());
    if (awaitsTotal
        && SHORT_TOTAL.matcher(text).find()
        && !LONG_CAPTION.matcher(text).find()
        && (quantity.isEmpty() || !NOTHING.matcher(quantity).matches())) {
      doubtUnlessSigned(
          row, "it sums up shorts, but the quantities above it have no sign; " + REMEDY);
    }
    awaitsTotal = false;
  }

  /** Returns a row's quantity, negative if it is short. */
  BigDecimal signed(VenueFile.Row row, BigDecimal quantity) {
    if (columns.isEmpty()) {
      columns = row.columns().stream().map(this::kind).toList();
    }
    hasSigns |= quantity.signum() < 0;
    int side = quantity.signum() == 0 ? 1 : side(row, Math.min(0, quantity.signum()));
    if (side == 0 && underShortCaption) {
      doubtUnlessSigned(
          row, "a title above it speaks of shorts, but its quantity has no sign; " + REMEDY);
    }
    awaitsTotal |= side == 0;
    for (int i = 0; i < Math.min(columns.size(), row.cells().size()); i++) {
      String word = word(row, i);
      boolean other = columns.get(i).isUnread();
      if (side == 0 && other && callsShort(word)) {
        throw new BadInputException(doubt(row, i));
      } else if (side == 0 && columns.get(i).hintsAtShort(word)) {
        doubtUnlessSigned(row, doubt(row, i));
      } else if (other && side == 0 && SHORT.contains(word)) {
        doubts.computeIfAbsent(i, column -> row.line + ": " + doubt(row, column));
      } else if (quantity.signum() != 0 && !word.isEmpty() && sign(word) == 0) {
        mixed.add(i);
      } else if (sign(word) > 0) {
        withLongs.add(i);
      }
    }
    return side < 0 ? quantity.abs().negate() : quantity;
  }

  /**
   * Throws {@link BadInputException} if a column of another name has turned out to hold only sides.
   */
  void finish(String file) {
    if (!hasSigns && !unsignedDoubt.isEmpty()) {
      throw new BadInputException(file + ":" + unsignedDoubt);
    }
    doubts.forEach(
        (column, doubt) -> {
          if (!mixed.contains(column) || withLongs.contains(column)) {
            throw new BadInputException(file + ":" + doubt);
          }
        });
  }

  private void doubtUnlessSigned(VenueFile.Row row, String doubt) {
    if (unsignedDoubt.isEmpty()) {
      unsignedDoubt = row.line + ": " + doubt;
    }
  }

  /** Returns -1 for a short, 1 for a long, or 0 if neither the sign nor a column says. */
  private int side(VenueFile.Row row, int bySign) {
    int side = bySign;
    for (int i = 0; i < Math.min(columns.size(), row.cells().size()); i++) {
      String word = word(row, i);
      if (columns.get(i) == Column.SIGN) {
        word = MINUS.contains(word) ? "short" : PLUS.contains(word) ? "long" : word;
      }
      if ((columns.get(i) == Column.SIDE || columns.get(i) == Column.SIGN)
          ? !word.isEmpty()
          : (columns.get(i) == Column.POSITION && sign(word) != 0)) {
        if (sign(word) == 0 || sign(word) == -side) {
          throw new BadInputException(
              "the side '" + row.cells().get(i) + "' must be long or short, and fit the quantity");
        }
        side = sign(word);
      }
    }
    return side;
  }

  private Column kind(String heading) {
    if (read.contains(heading)) {
      return Column.READ;
    } else if (SIDE_HEADING.matcher(heading).matches()) {
      return Column.SIDE;
    } else if (SHORT_HEADING.matcher(heading).matches()) {
      return Column.SHORTS;
    } else if (SIGN_HEADING.matcher(heading).matches()) {
      return Column.SIGN;
    } else if (VALUE_HEADING.matcher(heading).matches()) {
      return Column.VALUE;
    } else if (CREDIT_HEADING.matcher(heading).matches()) {
      return Column.CREDIT;
    } else if (heading.isEmpty()) {
      return Column.NAMELESS;
    }
    return heading.equals("position") ? Column.POSITION : Column.OTHER;
  }

  private static String doubt(VenueFile.Row row, int column) {
    return "'%s' in the column '%s' may mean a short; write shorts as negative or in a column side, or take that column out"
        .formatted(row.cells().get(column), row.columns().get(column));
  }

  private static boolean callsShort(String word) {
    return word.startsWith("short position")
        || (word.contains("short") && SHORT_KIND.matcher(word).matches());
  }

  private static String word(VenueFile.Row row, int column) {
    return row.cells().get(column).toLowerCase(Locale.ROOT);
  }

  private static int sign(String word) {
    return SHORT.contains(word) ? -1 : LONG.contains(word) ? 1 : 0;
  }
}
