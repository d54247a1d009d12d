package dev.twinlane.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.function.Supplier;

/**
 * Marks a stored record whose components were changed, and not only {@linkplain Since added to}.
 * From older bytes a {@link Codec} reads the former record, which supplies the present one.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Formerly {
  /** A record with the former components. */
  Class<? extends Supplier<?>> as();

  /** The first version of the format that has the present components. */
  int before();
}
