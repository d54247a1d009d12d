package dev.twinlane.node.lane.state;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An unchanging list of distinct IDs, which is searched or extended in constant time. A longer list
 * shares its storage with the one that it was made from, so only one thread may do either.
 */
final class GrowingIds extends AbstractList<Long> implements RandomAccess {
  private final long[] ids;
  private final Long2LongHashMap places;
  private final int size;

  private GrowingIds(long[] ids, Long2LongHashMap places) {
    this.ids = ids;
    this.places = places;
    size = places.size();
  }

  static GrowingIds of(List<Long> ids) {
    return ids instanceof GrowingIds same ? same : copyOf(ids);
  }

  private static GrowingIds copyOf(List<Long> ids) {
    GrowingIds copy = new GrowingIds(new long[ids.size()], new Long2LongHashMap(Long.MAX_VALUE));
    for (long id : ids) {
      copy = copy.with(id);
    }
    return copy;
  }

  /** Returns a list that has the ID too, at its end if it is new. */
  GrowingIds with(long id) {
    if (contains(id)) {
      return this;
    } else if (places.size() > size) {
      return copyOf(this).with(id);
    }
    long[] room = size < ids.length ? ids : Arrays.copyOf(ids, 2 * size + 1);
    room[size] = id;
    places.put(id, size);
    return new GrowingIds(room, places);
  }

  @Override
  public boolean contains(@Nullable Object other) {
    return other instanceof Long id && places.get(id.longValue()) < size;
  }

  @Override
  public Long get(int index) {
    return ids[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
