from django.db import migrations, models


def welcome(apps, _):
    apps.get_model("shop", "Coupon").objects.create(code="WELCOME")


class Migration(migrations.Migration):
    dependencies = [("shop", "0002_surname")]
    operations = [
        migrations.CreateModel("Coupon", [
            ("id", models.AutoField(primary_key=True)),
            ("code", models.CharField(max_length=12, unique=True)),
            ("holders", models.ManyToManyField("shop.Customer"))]),
        migrations.AddField("Order", "coupon", models.ForeignKey("shop.Coupon", models.SET_NULL, null=True)),
        migrations.RunPython(welcome),
    ]
