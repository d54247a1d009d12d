package dev.twinlane.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The number by which a {@link Codec} tells a record from the others of its sealed family. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** From 0 to 127. Once a release has stored it, it is never changed or used again. */
  int value();
}
