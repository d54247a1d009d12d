package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Report;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The values are made by reflection, so a component that a layout lacks fails these tests. */
class InputLayoutsTest {
  private static final Codec<Input> REFLECTED = Codec.of(Input.class);
  private static final List<String> TEXTS = List.of("a", "8=FIX.4.4|35=8|", "Zürich ␀ 😀");

  private final Random random = new Random(1);

  @Test
  void eachVersionHasTheBytesThatReflectionWrites() throws ReflectiveOperationException {
    Set<Integer> versions = new HashSet<>();
    for (int i = 0; i < 3000; i++) {
      Input input = (Input) any(i % 10 == 0 ? Input.Submit.class : Input.Received.class, false);
      byte[] bytes = REFLECTED.toBytes(input);
      versions.add(bytes[0] < 0 ? (int) bytes[1] : 1);

      assertThat(Input.CODEC.toBytes(input)).isEqualTo(bytes);
      assertThat(REFLECTED.toBytes(Input.CODEC.fromBytes(bytes))).isEqualTo(bytes);
    }
    assertThat(versions).containsExactlyInAnyOrder(1, 2, 8);
  }

  @Test
  void detailsHaveTheBytesThatReflectionWrites() throws ReflectiveOperationException {
    for (int i = 0; i < 100; i++) {
      Report report = new Report();
      report.details = (Report.Details) any(Report.Details.class, false);
      byte[] bytes = report.toBytes();

      assertThat(bytes).endsWith(Codec.of(Report.Details.class).toBytes(report.details));
      assertThat(Report.fromBytes(bytes).details).isEqualTo(report.details);
    }
  }

  @Test
  void textsAreReadFromAnyKindOfBuffer() {
    Input input = new Input.Disconnect(1, TEXTS.get(2), true);
    byte[] bytes = Input.CODEC.toBytes(input);
    for (UnsafeBuffer buffer :
        List.of(
            new UnsafeBuffer(new byte[100], 7, 90),
            new UnsafeBuffer(ByteBuffer.allocate(100).position(3).slice(), 4, 90),
            new UnsafeBuffer(ByteBuffer.allocateDirect(100), 7, 90))) {
      buffer.putBytes(5, bytes);
      assertThat(Input.CODEC.decode(buffer, 5, bytes.length)).isEqualTo(input);
    }
  }

  @Test
  void anInputThatIsCutShortIsRefused() throws ReflectiveOperationException {
    for (int i = 0; i < 10; i++) {
      byte[] whole = Input.CODEC.toBytes((Input) any(Input.Received.class, false));
      for (int length = 0; length < whole.length; length++) {
        byte[] start = Arrays.copyOf(whole, length);
        assertThatThrownBy(() -> Input.CODEC.fromBytes(start))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  /** Returns a value of a type. One in four of the records within it is all zeros. */
  private Object any(Type type, boolean zero) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      List<Object> list = new ArrayList<>();
      for (int left = zero ? 0 : random.nextInt(3); left > 0; left--) {
        list.add(any(generic.getActualTypeArguments()[0], false));
      }
      return generic.getRawType() == Optional.class ? list.stream().findFirst() : list;
    }
    Class<?> raw = (Class<?>) type;
    if (raw == int.class) {
      return zero ? 0 : random.nextInt();
    } else if (raw == long.class) {
      return zero ? 0 : random.nextLong();
    } else if (raw == boolean.class) {
      return !zero && random.nextBoolean();
    } else if (raw == String.class) {
      return zero || random.nextInt(4) == 0 ? "" : TEXTS.get(random.nextInt(TEXTS.size()));
    } else if (raw == byte[].class) {
      return new byte[] {(byte) random.nextInt(), 2, 3};
    } else if (raw.isEnum()) {
      return raw.getEnumConstants()[zero ? 0 : random.nextInt(raw.getEnumConstants().length)];
    }
    List<Class<?>> types = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : raw.getRecordComponents()) {
      boolean zeros = zero || (component.getType().isRecord() && random.nextInt(4) == 0);
      types.add(component.getType());
      values.add(any(component.getGenericType(), zeros));
    }
    return raw.getDeclaredConstructor(types.toArray(Class<?>[]::new)).newInstance(values.toArray());
  }
}
