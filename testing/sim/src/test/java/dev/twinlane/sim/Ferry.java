package dev.twinlane.sim;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes values between two class loaders that each have their own classes of the same names. */
final class Ferry {
  private Ferry() {}

  /** Returns a copy of data, or a proxy for an object that serves an interface. */
  static @Nullable Object carry(@Nullable Object value, ClassLoader to)
      throws ReflectiveOperationException {
    if (value instanceof List<?> list) {
      List<@Nullable Object> copy = new ArrayList<>();
      for (Object element : list) {
        copy.add(carry(element, to));
      }
      return copy;
    } else if (value == null || isShared(value.getClass(), to)) {
      return value;
    } else if (value instanceof Enum<?> constant) {
      return twin(constant.getDeclaringClass(), to).getEnumConstants()[constant.ordinal()];
    } else if (value instanceof Record) {
      return copyRecord(value, to);
    }
    Class<?>[] served = value.getClass().getInterfaces();
    if (served.length == 0) {
      return copyFields(value, to);
    }
    return isShared(served[0], to) ? value : proxy(value, served[0], to);
  }

  private static Object copyRecord(Object value, ClassLoader to)
      throws ReflectiveOperationException {
    Class<?> twin = twin(value.getClass(), to);
    List<@Nullable Object> parts = new ArrayList<>();
    for (RecordComponent part : value.getClass().getRecordComponents()) {
      parts.add(carry(part.getAccessor().invoke(value), to));
    }
    Constructor<?> canonical =
        twin.getConstructor(
            Arrays.stream(twin.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    return canonical.newInstance(parts.toArray());
  }

  private static Object copyFields(Object value, ClassLoader to)
      throws ReflectiveOperationException {
    Object copy = twin(value.getClass(), to).getConstructor().newInstance();
    for (Field field : value.getClass().getFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        copy.getClass().getField(field.getName()).set(copy, carry(field.get(value), to));
      }
    }
    return copy;
  }

  private static Object proxy(Object value, Class<?> served, ClassLoader to)
      throws ClassNotFoundException {
    Map<Method, Method> methods = new HashMap<>();
    return Proxy.newProxyInstance(
        to,
        new Class<?>[] {twin(served, to)},
        (self, method, arguments) -> {
          for (int i = 0; i < method.getParameterCount(); i++) {
            arguments[i] = carry(arguments[i], served.getClassLoader());
          }
          try {
            return carry(
                methods
                    .computeIfAbsent(method, called -> find(served, called))
                    .invoke(value, arguments),
                to);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private static Method find(Class<?> served, Method twin) {
    return Arrays.stream(served.getMethods())
        .filter(own -> own.toString().equals(twin.toString()))
        .findAny()
        .orElse(twin);
  }

  private static boolean isShared(Class<?> type, ClassLoader to) throws ClassNotFoundException {
    return twin(type, to) == type;
  }

  private static Class<?> twin(Class<?> type, ClassLoader to) throws ClassNotFoundException {
    return Class.forName(type.getName(), false, to);
  }
}
