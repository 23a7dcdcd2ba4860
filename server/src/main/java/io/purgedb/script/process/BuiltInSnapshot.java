package io.purgedb.script.process;

import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.builtins.JSArrayBase;
import com.oracle.truffle.js.runtime.objects.Accessor;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/**
 * The state of the global object and of all built-in objects of one context. It reads GraalJS's
 * object model, which is fast enough to compare after every call. See
 * journal/bugs/N510-state-between-function-calls.md.
 */
final class BuiltInSnapshot {
  /** These also have the objects that no global variable leads to, such as iterator prototypes. */
  private static final List<Field> REALM_FIELDS =
      Arrays.stream(JSRealm.class.getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .toList();

  static {
    REALM_FIELDS.forEach(field -> field.setAccessible(true));
  }

  private final List<ObjectState> states = new ArrayList<>();

  BuiltInSnapshot(Context context) {
    JSRealm realm = JavaScriptLanguage.getJSRealm(context);
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    try {
      for (Field field : REALM_FIELDS) {
        addReachableObjects(field.get(realm), visited);
      }
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException("a field of JSRealm is not accessible", exception);
    }
  }

  /** Returns whether every object has its original properties, prototype and extensibility. */
  boolean matchesContext() {
    for (int index = 0; index < states.size(); index++) {
      ObjectState state = states.get(index);
      if (!state.isCurrent()) {
        // Adding and deleting a global variable leaves equal properties in another shape.
        ObjectState current = new ObjectState(state.object);
        if (!current.description.equals(state.description)) {
          return false;
        }
        states.set(index, current);
      }
    }
    return true;
  }

  private void addReachableObjects(@Nullable Object value, Set<Object> visited) {
    if (value instanceof Object[] array) {
      Arrays.stream(array).forEach(element -> addReachableObjects(element, visited));
    } else if (value instanceof Accessor accessor) {
      addReachableObjects(accessor.getGetter(), visited);
      addReachableObjects(accessor.getSetter(), visited);
    } else if (value instanceof JSDynamicObject object && visited.add(object)) {
      ObjectState state = new ObjectState(object);
      states.add(state);
      state.description.forEach(element -> addReachableObjects(element, visited));
    }
  }

  // The replacement of Property.get looks up the key on every call.
  @SuppressWarnings({"deprecation", "ReferenceEquality"})
  private static final class ObjectState {
    final JSDynamicObject object;

    /** The flags, the array length, and each property, of which the prototype is a hidden one. */
    final List<Object> description = new ArrayList<>();

    private final Shape shape;
    private final long arrayLength;

    /** The properties whose values can change without a change of the shape. */
    private final Property[] variables;

    private final Object[] values;

    ObjectState(JSDynamicObject object) {
      this.object = object;
      shape = object.getShape();
      arrayLength = getArrayLength();
      Collections.addAll(description, shape.getFlags(), arrayLength);
      List<Property> properties = new ArrayList<>(shape.getPropertyListInternal(true));
      for (Property property : properties) {
        Collections.addAll(
            description, property.getKey(), property.getFlags(), property.get(object, shape));
      }
      properties.removeIf(property -> property.getLocation().isConstant());
      variables = properties.toArray(Property[]::new);
      values = new Object[variables.length];
      Arrays.setAll(values, index -> variables[index].get(object, shape));
    }

    boolean isCurrent() {
      if (object.getShape() != shape || getArrayLength() != arrayLength) {
        return false;
      }
      for (int index = 0; index < variables.length; index++) {
        if (!Objects.equals(variables[index].get(object, shape), values[index])) {
          return false;
        }
      }
      return true;
    }

    private long getArrayLength() {
      return object instanceof JSArrayBase array ? array.getArrayType().length(array) : 0;
    }
  }
}
