package dev.twinlane.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a stored record gained after version 1 of its format. From older bytes a
 * {@link Codec} gives it the value of all zeros: 0, false, the first constant, or empty.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  /** The format's version, from 2 to 255. It rises with each release that adds a component. */
  int value();
}
