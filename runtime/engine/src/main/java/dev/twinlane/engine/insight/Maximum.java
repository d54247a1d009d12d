package dev.twinlane.engine.insight;

import java.util.Arrays;

/** The greatest of some numbers that change one at a time, as a tree of the greater of each two. */
final class Maximum {
  private final double[] tree;

  Maximum(int count) {
    tree = new double[2 * count];
    Arrays.fill(tree, Double.NEGATIVE_INFINITY);
  }

  void set(int index, double value) {
    int at = tree.length / 2 + index;
    tree[at] = value;
    for (; at > 1; at /= 2) {
      tree[at / 2] = Math.max(tree[at], tree[at ^ 1]);
    }
  }

  double get() {
    return tree[1];
  }
}
