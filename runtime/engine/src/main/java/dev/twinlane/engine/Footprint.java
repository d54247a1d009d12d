package dev.twinlane.engine;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a short turn of a replica reads. The turn finds each through the one before, so
 * with hundreds of replicas it waits for main memory some thirty times in a row. Read from a list,
 * they all come at once.
 *
 * <p>A footprint is a bare array, since any object around it would be one more wait. It holds each
 * object, then a null, and then again those that reach into a second cache line.
 */
public final class Footprint {
  private static final int IN_HEADER = 8;
  private static final int REFERENCES_A_LINE = 16;

  private static final ClassValue<Boolean> IS_WIDE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            for (Field field : type.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())
                  && UnsafeApi.objectFieldOffset(field) >= BitUtil.CACHE_LINE_LENGTH) {
                return true;
              }
            }
          } catch (LinkageError unusedFieldOfAMissingClass) {
            return false;
          }
          return type.getSuperclass() != null && get(type.getSuperclass());
        }
      };

  private Footprint() {}

  public static @Nullable Object[] of(List<Object> objects) {
    List<@Nullable Object> all = new ArrayList<>(objects);
    all.add(null);
    objects.stream().filter(object -> IS_WIDE.get(object.getClass())).forEach(all::add);
    return all.toArray();
  }

  /** Brings the list itself into the cache. The result means nothing. */
  public static int touchList(@Nullable Object[] footprint) {
    int last = footprint.length - 1;
    int nulls = footprint[last] == null ? 1 : 0;
    return nulls + (footprint[Math.min(last, REFERENCES_A_LINE)] == null ? 1 : 0);
  }

  /** Likewise brings its objects. */
  public static int touchObjects(@Nullable Object[] footprint) {
    int read = 0;
    long offset = IN_HEADER;
    for (Object object : footprint) {
      if (object == null) {
        offset = BitUtil.CACHE_LINE_LENGTH;
      } else {
        read += UnsafeApi.getByte(object, offset);
      }
    }
    return read;
  }
}
