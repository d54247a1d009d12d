package dev.twinlane.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Message {}

  sealed interface Subject extends Message {}

  @Tag(16)
  record Empty() implements Message {}

  @Tag(17)
  record Pair(int number, String text) implements Message {}

  @Tag(18)
  record Full(
      long wide,
      boolean flag,
      Site site,
      byte[] bytes,
      int[] numbers,
      List<Pair> pairs,
      Map<String, Long> table)
      implements Message {}

  @Tag(40)
  record Positive(int number) implements Subject {
    Positive {
      if (number <= 0) {
        throw new IllegalArgumentException("not positive");
      }
    }
  }

  private static final Codec<Message> CODEC = Codec.of(Message.class);

  sealed interface Clashing {
    @Tag(3)
    record One() implements Clashing {}

    @Tag(3)
    record Two() implements Clashing {}
  }

  sealed interface Untagged {
    record One() implements Untagged {}
  }

  @Test
  void everyRecordOfAFamilyHasATagOfItsOwn() {
    assertThat(CODEC.types().stream().map(CODEC::tagOf)).containsExactly(16, 17, 18, 40);
    assertThat(CODEC.knows(19)).isFalse();
    assertThatThrownBy(() -> Codec.of(Clashing.class)).hasMessageContaining("share the tag 3");
    assertThatThrownBy(() -> Codec.of(Untagged.class)).hasMessageContaining("with a @Tag");
  }

  @Test
  void aComponentIsFoundWhereItWasEncoded() {
    Message full = new Full(1, true, Site.SOUTH, new byte[3], new int[] {7}, List.of(), Map.of());
    UnsafeBuffer encoded = new UnsafeBuffer(CODEC.toBytes(full));

    assertThat(encoded.getLong(CODEC.offsetOf(full, "wide"))).isEqualTo(1);
    assertThat(encoded.getInt(CODEC.offsetOf(full, "numbers") + Integer.BYTES)).isEqualTo(7);
    assertThatThrownBy(() -> CODEC.offsetOf(full, "none")).hasMessageContaining("no component");
  }

  @Provide
  Arbitrary<Message> messages() {
    Arbitrary<String> text = Arbitraries.strings().withChars("a,\"\n\0é漢").ofMaxLength(12);
    Arbitrary<Pair> pairs = Combinators.combine(Arbitraries.integers(), text).as(Pair::new);
    Arbitrary<Full> full =
        Combinators.combine(
                Arbitraries.longs(),
                Arbitraries.of(true, false),
                Arbitraries.of(Site.class),
                Arbitraries.bytes().array(byte[].class).ofMaxSize(200),
                Arbitraries.integers().array(int[].class).ofMaxSize(5),
                pairs.list().ofMaxSize(3),
                Arbitraries.maps(text, Arbitraries.longs()).ofMaxSize(3))
            .as(Full::new);
    return Arbitraries.oneOf(Arbitraries.just(new Empty()), pairs, full);
  }

  @Property(seed = "1", tries = 300)
  void aMessageReadsBackAtAnyOffset(
      @ForAll("messages") Message message, @ForAll @IntRange(max = 300) int offset) {
    MutableDirectBuffer buffer = new ExpandableArrayBuffer(1);
    int length = CODEC.encode(message, buffer, offset);
    assertThat(CODEC.decode(buffer, offset, length)).usingRecursiveComparison().isEqualTo(message);
    assertThat(Codec.tag(buffer, offset)).isEqualTo(CODEC.tagOf(message.getClass()));
  }

  @Property(seed = "2", tries = 100)
  void anyOtherLengthIsMalformed(@ForAll("messages") Message message) {
    byte[] bytes = CODEC.toBytes(message);
    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatThrownBy(() -> CODEC.fromBytes(resized)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Property(seed = "3", tries = 3000)
  void aDamagedMessageIsAnotherMessageOrMalformed(
      @ForAll("messages") Message message, @ForAll long damageSeed) {
    Random random = new Random(damageSeed);
    byte[] bytes = CODEC.toBytes(message);
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    try {
      assertThat(CODEC.toBytes(CODEC.fromBytes(bytes))).isNotEqualTo(CODEC.toBytes(message));
    } catch (MalformedException refused) {
      assertThat(refused).message().isNotBlank();
    }
  }

  @Test
  void theLayoutIsFixed() {
    assertThat(HexFormat.of().formatHex(CODEC.toBytes(new Pair(258, "é"))))
        .isEqualTo("11" + "02010000" + "02000000c3a9");
  }

  @Test
  void aMapsOwnOrderDoesNotShow() {
    Map<String, Long> ascending = new TreeMap<>(Map.of("a", 1L, "b", 2L));
    Map<String, Long> descending = new TreeMap<>(Comparator.reverseOrder());
    descending.putAll(ascending);
    assertThat(CODEC.toBytes(withTable(descending))).isEqualTo(CODEC.toBytes(withTable(ascending)));
  }

  @Test
  void aValueThatItsRecordRefusesIsMalformed() {
    assertThatThrownBy(() -> CODEC.fromBytes(new byte[] {40, 0, 0, 0, 0}))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("not positive");
  }

  private static Full withTable(Map<String, Long> table) {
    return new Full(0, false, Site.NORTH, new byte[0], new int[0], List.of(), table);
  }

  record Before(List<Pair> pairs, long last) {}

  record GrownPair(int number, @Since(2) Optional<Site> site, String text) {}

  record After(List<GrownPair> pairs, @Since(3) Pair pair, long last) {}

  private static final Codec<Before> BEFORE = Codec.of(Before.class);
  private static final Codec<After> AFTER = Codec.of(After.class);

  @Test
  void olderBytesGiveAddedComponentsTheirZeros() {
    byte[] old = BEFORE.toBytes(new Before(List.of(new Pair(7, "a")), 9));
    assertThat(AFTER.fromBytes(old))
        .isEqualTo(new After(List.of(new GrownPair(7, Optional.empty(), "a")), new Pair(0, ""), 9));
  }

  @Test
  void aValueIsWrittenInTheOldestVersionThatHoldsIt() {
    Pair none = new Pair(0, "");
    After asBefore = new After(List.of(new GrownPair(7, Optional.empty(), "a")), none, 9);
    After second =
        new After(
            List.of(asBefore.pairs().get(0), new GrownPair(1, Optional.of(Site.NORTH), "")),
            none,
            9);

    assertThat(BEFORE.fromBytes(AFTER.toBytes(asBefore)))
        .isEqualTo(new Before(List.of(new Pair(7, "a")), 9));
    assertThat(AFTER.toBytes(second)[1]).isEqualTo((byte) 2);
    assertThat(AFTER.fromBytes(AFTER.toBytes(second))).isEqualTo(second);
  }

  @Test
  void newerBytesKeepAddedComponentsAndAnOlderReaderRefusesThem() {
    After grown =
        new After(List.of(new GrownPair(7, Optional.of(Site.SOUTH), "a")), new Pair(1, "b"), 9);
    byte[] bytes = AFTER.toBytes(grown);
    assertThat(AFTER.fromBytes(bytes)).isEqualTo(grown);
    assertThat(Codec.tag(new UnsafeBuffer(bytes), 0)).isEqualTo(1);
    assertThatThrownBy(() -> BEFORE.fromBytes(bytes))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("cannot read version 3 of Before");
  }

  record Large(List<List<String>> lists, int last) {}

  @Test
  void aLongMessageIsWrittenInPiecesAndComesOutTheSame() throws IOException {
    Codec<Large> codec = Codec.of(Large.class);
    Large message = new Large(Collections.nCopies(3, Collections.nCopies(20_000, "an element")), 7);
    ByteArrayOutputStream out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            assertThat(length).isLessThan(100_000);
            super.write(bytes, offset, length);
          }
        };
    codec.write(message, out);
    assertThat(out.toByteArray()).isEqualTo(codec.toBytes(message));
  }
}
